package storage

import (
	"errors"
	"io/fs"
	"slices"
	"syscall"

	"github.com/bits-and-blooms/bitset"

	"rackswarm/internal/core/retention"
)

// This file hard-links unchanged files on a file system without clones. See journal/shared-files.md.

// linkKey is equal for files that can share an inode.
type linkKey struct {
	content contentKey
	mode    fs.FileMode
}

// listLinkableFiles returns the finished files of sources that r may link. Cached files are taken over instead.
// An active release links none, since a link would be visible before its verification.
func (r *Release) listLinkableFiles(sources *sourceIndex) map[linkKey]sourceFile {
	if !r.store.options.SharingThreshold.AllowsSharing(r.sizeBytes) && !sources.ignoresThreshold || r.store.isActivated(r.id) {
		return nil
	}
	files := make(map[linkKey]sourceFile)
	for _, source := range sources.releases {
		if source.cloneBlockSize > 0 || source.allowsTakeover {
			continue
		}
		for file, isLinkable := range retention.FindLinkableFiles(source.manifest) {
			if isLinkable {
				files[linkKey{source.contentKeys[file], source.getFinalMode(file)}] = sourceFile{source, file}
			}
		}
	}
	return files
}

// planLinkLocked reports whether file becomes a link, or may once more hashes are known.
func (r *Release) planLinkLocked(file, firstPiece int) bool {
	switch _, isLink := r.links[file]; {
	case isLink:
		return true
	case len(r.sources.linkableFiles) == 0 || !r.sources.isLinkable[file] || !r.isUnwrittenLocked(file):
		return false
	case r.hasUnknownPiecesLocked(file):
		isMissing := func(piece int) bool { return !r.isHeldLocked(piece) }
		return !r.files[file].isPlanned && !slices.ContainsFunc(listRange(max(r.getFileRun(file).first, firstPiece), r.knownCount), isMissing)
	}
	source, isFound := r.sources.linkableFiles[linkKey{r.computeContentKey(file, nil), r.getFinalMode(file)}]
	switch {
	case !isFound:
		return false
	case r.sources.ignoresThreshold || r.allowsSharingLocked():
		r.links[file], r.files[file].isPlanned = source, false
		r.setReservationLocked(file, retention.Space{})
		r.queueCreationLocked(file)
	case r.knownCount < len(r.manifest.Pieces) && !r.files[file].isPlanned:
		r.deferredLinks.Set(uint(file))
	default:
		return false
	}
	return true
}

// addDeferredLinksLocked returns files with deferredLinks, once the known hashes decide whether the release reaches the threshold.
func (r *Release) addDeferredLinksLocked(files []int) []int {
	if r.deferredLinks.None() || r.knownCount < len(r.manifest.Pieces) && !r.allowsSharingLocked() {
		return files
	}
	for _, file := range files {
		r.deferredLinks.Set(uint(file))
	}
	files = nil
	for file := range r.deferredLinks.EachSet() {
		files = append(files, int(file))
	}
	r.deferredLinks = bitset.BitSet{}
	return files
}

// linkFile carries out the planned link of file, if any. It reports whether the file has to be copied instead.
func (r *Release) linkFile(file int) (hasFailed bool) {
	r.files[file].openMutex.Lock()
	defer r.files[file].openMutex.Unlock()
	r.mutex.Lock()
	source, isLink := r.links[file]
	r.mutex.Unlock()
	if !isLink {
		return false
	}
	err := r.createLink(file, source)
	if err != nil {
		r.logger.Debug("file is copied instead of linked", "path", r.manifest.Files[file].Path, "error", err)
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if delete(r.links, file); err == nil {
		r.markEntryDirtyLocked(file)
		for index := range r.listFileExtents(file) {
			r.adoptExtentLocked(index)
		}
	}
	r.markPlannedLocked(file)
	return err != nil
}

func (r *Release) createLink(file int, source sourceFile) error {
	if !r.resetUnwrittenFile(file) {
		return errors.New("file is partly written")
	}
	if errors.Is(probeWriters(source.getPath()), syscall.EAGAIN) {
		return errors.New("source file is open for writing")
	}
	path := r.getFilePath(file)
	err := r.makeParentDirectories(path)
	if _, statErr := statFile(path); statErr == nil {
		err = r.store.disk.removeOrRenamePath(path)
	}
	if err != nil {
		return err
	}
	return r.store.seals.changeLinks(source.getPath(), func(status fileStatus) error {
		// A file with another mode is unfinished, or was taken over.
		if status.mode != r.getFinalMode(file) || status.size != r.getFileSize(file) {
			return errors.New("source file has another mode or size")
		}
		return r.store.disk.link(source.getPath(), path)
	})
}

// activeLink is a file of an open, active release.
type activeLink struct {
	release *Release
	file    int
}

// listActiveLinks returns the other hard links of the file at path that are in active releases.
func (s *Store) listActiveLinks(path string) (links []activeLink) {
	status, err := statFile(path)
	if err != nil || status.linkCount < 2 {
		return nil
	}
	for _, r := range s.listOpenReleases() {
		if !s.isActivated(r.id) {
			continue
		}
		for file := range r.files {
			if other, _ := statFile(r.getFinalPath(file)); other.inode == status.inode && r.getFinalPath(file) != path {
				links = append(links, activeLink{r, file})
			}
		}
	}
	return links
}

// reportDamageToLinks is called before the damaged file at path loses its seal, which alone shows that the damage is bit rot.
// The repair may end before the active releases that share the file have read it, and their services must still reload.
func (s *Store) reportDamageToLinks(path string, cause error) {
	status, _ := statFile(path)
	if _, isIntact := s.seals.findByStatus(status); !isIntact {
		return
	}
	links := slices.DeleteFunc(s.listActiveLinks(path), func(link activeLink) bool { return !link.release.isOldDamage(link.file, cause) })
	for _, link := range links {
		link.release.invalidateFile(link.file)
		link.release.recordOldDamage()
	}
}

// unshareTruncatedFile gives a truncated file its own inode if an active release has a link to it. That one's service
// would otherwise read the zeros of the preallocated file. The caller holds the file's openMutex.
func (r *Release) unshareTruncatedFile(file int) error {
	path := r.getFinalPath(file)
	if r.isBeingReplaced(file) || getStoredSize(path) >= r.getFileSize(file) || len(r.store.listActiveLinks(path)) == 0 {
		return nil
	}
	return r.replaceWithCopy(file, false)
}

// unshareRepairedFile gives a linked file its own inode, if the copy fits. The repair in place
// has served every link; later damage then affects only one release.
func (r *Release) unshareRepairedFile(file int) error {
	r.mutex.Lock()
	isRepaired := r.files[file].isLinkRepaired
	r.files[file].isLinkRepaired = false
	r.mutex.Unlock()
	if !isRepaired || r.isBeingReplaced(file) || r.getFileSize(file) > r.store.volume.ReadStatus().GetAvailable().Bytes {
		return nil
	}
	r.files[file].openMutex.Lock()
	defer r.files[file].openMutex.Unlock()
	return r.replaceWithCopy(file, false)
}
