package storage

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"sync"

	"rackswarm/internal/format/manifest"
	"rackswarm/internal/support/parallel"
)

// Verification is the result of VerifyActive.
type Verification struct {
	ID        manifest.Digest
	Digest    manifest.Digest // of the manifest
	Path      string          // the release's directory
	FileCount int
	SizeBytes int64
	Problems  []Problem // ordered by path; empty if the release is intact
}

// Problem is one difference between a release's directory and its manifest.
type Problem struct {
	Path   string // relative to the release's directory
	Reason string
}

// VerifyActive hashes the active release of channel on all cores. It changes nothing and takes no
// lock, so an agent may be running. The caller checks Digest against a signed record.
func VerifyActive(ctx context.Context, dataDirectory, channel string) (*Verification, error) {
	for {
		// Every switch changes the symlink's status, even one back to the same release.
		before, _ := statFile(getSymlinkPath(dataDirectory, channel))
		result, err := verifySymlinkTarget(ctx, dataDirectory, channel)
		after, _ := statFile(getSymlinkPath(dataDirectory, channel))
		if before == after || ctx.Err() != nil || err == nil && len(result.Problems) == 0 {
			return result, err
		}
	}
}

// verifySymlinkTarget may report false problems if the agent switches meanwhile.
func verifySymlinkTarget(ctx context.Context, dataDirectory, channel string) (*Verification, error) {
	l, err := loadActiveLayout(dataDirectory, channel)
	if err != nil {
		return nil, fmt.Errorf("verify data directory %q: %w", dataDirectory, err)
	}
	return verifyLayout(ctx, l)
}

// VerifyDirectory compares any directory with the release that m describes.
func VerifyDirectory(ctx context.Context, directory string, m *manifest.Manifest) (*Verification, error) {
	resolved, err := filepath.EvalSymlinks(directory)
	if err == nil {
		resolved, err = filepath.Abs(resolved)
	}
	if err != nil {
		return nil, err
	}
	digest := m.ComputeDigest()
	return verifyLayout(ctx, newLayout(resolved, digest, digest, m))
}

func verifyLayout(ctx context.Context, l *layout) (*Verification, error) {
	result := &Verification{ID: l.id, Digest: l.manifestDigest, Path: l.directory, FileCount: len(l.manifest.Files), SizeBytes: l.manifest.GetSizeBytes()}
	var extents []int32
	for file, description := range l.manifest.Files {
		reason, canHash := l.describeStatusProblem(file)
		if reason != "" {
			result.Problems = append(result.Problems, Problem{description.Path, reason})
		}
		if canHash {
			for index := range l.listFileExtents(file) {
				extents = append(extents, int32(index))
			}
		}
	}
	differences, err := l.compareTree()
	if err != nil {
		return nil, fmt.Errorf("list release %s: %w", l.id, err)
	}
	for _, path := range differences.unlistedEntries {
		result.Problems = append(result.Problems, Problem{path, "is not in the manifest"})
	}
	for _, path := range differences.missingDirectories {
		result.Problems = append(result.Problems, Problem{path, "is a missing directory"})
	}
	damagedCounts, err := countDamagedExtents(ctx, l, extents)
	if err != nil {
		return nil, fmt.Errorf("hash release %s: %w", l.id, err)
	}
	for file, count := range damagedCounts {
		description := l.manifest.Files[file]
		reason := fmt.Sprintf("%d of %d pieces do not match the manifest", count, len(description.Pieces))
		result.Problems = append(result.Problems, Problem{description.Path, reason})
	}
	slices.SortStableFunc(result.Problems, func(a, b Problem) int { return cmp.Compare(a.Path, b.Path) })
	return result, nil
}

func loadActiveLayout(dataDirectory, channel string) (*layout, error) {
	directory, err := filepath.Abs(dataDirectory)
	if err != nil {
		return nil, err
	}
	if err := checkFormat(directory); err != nil {
		return nil, err
	}
	digest, isActive := readActiveDigest(directory, channel)
	if !isActive {
		return nil, ErrNoActiveRelease
	}
	l, err := directories{manifestsDirectory: filepath.Join(directory, manifestsName), indexesDirectory: filepath.Join(directory, indexesName)}.reloadLayout(digest, nil)
	if err != nil {
		return nil, err
	}
	// The files to verify are those that users of the symlink see.
	l.directory, err = filepath.EvalSymlinks(getSymlinkPath(directory, channel))
	return l, err
}

func (l *layout) describeStatusProblem(file int) (reason string, canHash bool) {
	status, err := statFile(l.getFilePath(file))
	switch {
	case os.IsNotExist(err):
		return "is missing", false
	case err != nil:
		return err.Error(), false
	case !status.mode.IsRegular():
		return "is not a regular file", false
	case status.size != l.getFileSize(file):
		return fmt.Sprintf("has %d bytes, expected %d", status.size, l.getFileSize(file)), false
	case status.mode != l.getFinalMode(file):
		return fmt.Sprintf("has mode %s, expected %s", status.mode, l.getFinalMode(file)), true
	}
	return "", true
}

// countDamagedExtents returns the number of damaged extents by file.
func countDamagedExtents(ctx context.Context, l *layout, extents []int32) (map[int]int, error) {
	handles := newHandleCache()
	defer handles.evictAll()
	var mutex sync.Mutex
	var permissionErr error
	var cachedIndexes []int
	counts := make(map[int]int)
	err := handles.checkExtents(ctx, l, extents, func(check extentCheck) {
		mutex.Lock()
		defer mutex.Unlock()
		switch {
		case errors.Is(check.err, fs.ErrPermission):
			permissionErr = check.err
		case check.err != nil:
			counts[l.getExtentFile(check.index)]++
		case check.isFromCache:
			cachedIndexes = append(cachedIndexes, check.index)
		}
	})
	if err = cmp.Or(err, permissionErr); err != nil {
		return nil, err
	}
	err = parallel.RunJobs(ctx, min(maxHashWorkers, handles.limit), len(cachedIndexes), func(_, job int) error {
		isIntact, err := handles.checkExtentOnDevice(l, cachedIndexes[job])
		mutex.Lock()
		defer mutex.Unlock()
		if !isIntact {
			counts[l.getExtentFile(cachedIndexes[job])]++
		}
		return err
	})
	return counts, err
}
