package replica

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"rackswarm/internal/format/manifest"
	"rackswarm/internal/format/record"
	"rackswarm/internal/service/replica/replicapb"
)

const (
	listFileName      = "releases.pb"
	listFormatVersion = 1
	// maxExpiredCount is the number of uploads, of contents beyond the retained ones, and of names for one
	// content that the list keeps in each channel. What it has dropped is cache, if it is still stored.
	maxExpiredCount = record.MaxPublicationCount
)

var errDamagedList = errors.New("damaged list of releases")

// listEntry is a release that a record has named in a channel.
type listEntry struct {
	record.Release

	channel  string
	isUpload bool
	// isOnlyStaged is set if the commit at Position staged the release, and no command activated it.
	// An earlier activation of the release keeps its own entry, and so its rank.
	isOnlyStaged bool
	// selectedAt is when this node learned of SelectedPosition, which is after that command began.
	selectedAt time.Time
	// wasComplete is set once the node has had every piece since then.
	wasComplete bool
}

// releaseList is a node's memory of releases, newest first. It outlasts the records that named
// them, so retention does not depend on the length of the ledger. It is never modified in place.
type releaseList []listEntry

// addChannel returns the list with every release that channel names at the time now.
func (l releaseList) addChannel(name string, channel record.Channel, retainedCount int, now time.Time) releaseList {
	named, uploads, staged := channel.ListReleases(), channel.ListUploads(), []*record.Release{channel.Staged}
	for index := range channel.EarlierCanaries {
		named, staged = append(named, &channel.EarlierCanaries[index].Release), append(staged, &channel.EarlierCanaries[index].Release)
	}
	for index := range channel.Recent {
		named = append(named, &channel.Recent[index])
	}
	for index := range channel.Retained {
		named = append(named, &channel.Retained[index])
	}
	wasActive := map[record.Position]bool{cmp.Or(channel.Active, &record.Release{}).Position: true}
	for index := range channel.PastRollouts {
		release := &channel.PastRollouts[index].Release
		named, wasActive[release.Position] = append(named, release), true
	}
	l = slices.Clone(l)
	for _, release := range named {
		added := listEntry{Release: *release, channel: name, isUpload: slices.Contains(uploads, release), selectedAt: now}
		added.isOnlyStaged = release.IsOnlyStaged || slices.Contains(staged, release)
		// Before version 4, records lack IsOnlyStaged. No release above the active one was activated.
		added.isOnlyStaged = added.isOnlyStaged || !added.isUpload && channel.Active != nil && release.Position.Compare(channel.Active.Position) > 0
		if selectedAt, isKnown := l.findSelectionTime(release); isKnown {
			added.selectedAt = selectedAt
		}
		// The first version 4 record may correct an entry. An activation would have advanced its SelectedPosition.
		isCorrected := func(listed listEntry) bool {
			return release.IsOnlyStaged && listed.Position == release.Position && listed.SelectedPosition == release.SelectedPosition && !listed.isOnlyStaged && !listed.isUpload
		}
		l = slices.DeleteFunc(l, isCorrected)
		for _, content := range record.ListContents(release) {
			if added.Release = *content; !slices.ContainsFunc(l, func(listed listEntry) bool { return listed.replaces(added) }) {
				l = append(slices.DeleteFunc(l, added.replaces), added)
			}
		}
	}
	for index, entry := range l {
		if entry.channel == name && wasActive[entry.Position] {
			l[index].isOnlyStaged = false
		}
	}
	slices.SortStableFunc(l, func(a, b listEntry) int { return b.Position.Compare(a.Position) })
	return l.deleteExcess(name, named, retainedCount)
}

// deleteExcess removes from l the entries of the channel called name that exceed maxExpiredCount, except for those of named.
func (l releaseList) deleteExcess(name string, named []*record.Release, retainedCount int) releaseList {
	uploadCount, activatedCounts, stagedCounts := 0, map[manifest.Digest]int{}, map[manifest.Digest]int{}
	isCounted := map[record.Position]bool{} // The variants of a release count once.
	return slices.DeleteFunc(l, func(entry listEntry) bool {
		if entry.channel != name {
			return false
		}
		nameCounts, digest := activatedCounts, entry.JoinVariants().ManifestDigest
		if entry.isOnlyStaged {
			nameCounts = stagedCounts
		}
		switch {
		case entry.HasVariants() && isCounted[entry.Position]:
		case entry.isUpload:
			uploadCount++
		default:
			nameCounts[digest]++
		}
		isCounted[entry.Position] = true
		isExcess := entry.isUpload && uploadCount > maxExpiredCount ||
			!entry.isUpload && max(len(nameCounts)-retainedCount, nameCounts[digest]) > maxExpiredCount
		return isExcess && !slices.ContainsFunc(named, func(release *record.Release) bool { return release.Position == entry.Position })
	})
}

// replaces reports whether e describes the release of other, from the same record or a later one.
func (e listEntry) replaces(other listEntry) bool {
	return e.channel == other.channel && e.Name == other.Name && e.GetID() == other.GetID() && (other.isUpload || !e.isUpload) &&
		(!e.isOnlyStaged || other.isOnlyStaged || other.isUpload || e.Position == other.Position) &&
		e.Position.Compare(other.Position) >= 0 && getSelectedPosition(&e.Release).Compare(getSelectedPosition(&other.Release)) >= 0
}

func (l releaseList) findSelectionTime(release *record.Release) (selectedAt time.Time, isKnown bool) {
	if index := slices.IndexFunc(l, func(entry listEntry) bool { return getSelectedPosition(&entry.Release) == getSelectedPosition(release) }); index >= 0 {
		return l[index].selectedAt, true
	}
	return time.Time{}, false
}

// markComplete returns the list with wasComplete for the committed releases of completed. That has their selected positions by ID.
func (l releaseList) markComplete(completed map[manifest.Digest]record.Position) releaseList {
	l = slices.Clone(l)
	for index := range l {
		if position, isComplete := completed[l[index].GetID()]; isComplete && !l[index].isUpload && position == getSelectedPosition(&l[index].Release) {
			l[index].wasComplete = true
		}
	}
	return l
}

// marshal returns a ReleaseList message, followed by its CRC-32.
func (l releaseList) marshal(inherited inheritedReleases) ([]byte, error) {
	message := &replicapb.ReleaseList{FormatVersion: listFormatVersion, InheritedAtUnixSeconds: inherited.foundTime.Unix()}
	for _, id := range inherited.ids {
		message.InheritedIds = append(message.InheritedIds, id[:])
	}
	for _, entry := range l {
		message.Releases = append(message.Releases, &replicapb.ListedRelease{
			Channel: entry.channel, Release: record.EncodeRelease(&entry.Release), IsUpload: entry.isUpload, IsOnlyStaged: entry.isOnlyStaged,
			SelectedAtUnixNanoseconds: entry.selectedAt.UnixNano(), WasComplete: entry.wasComplete,
		})
	}
	encoded, err := proto.Marshal(message)
	return binary.LittleEndian.AppendUint32(encoded, crc32.ChecksumIEEE(encoded)), err
}

// parseList is the inverse of marshal. It lowers a time that is after now, since the clock was set back.
func parseList(encoded []byte, now time.Time) (list releaseList, inherited inheritedReleases, err error) {
	var message replicapb.ReleaseList
	size := len(encoded) - crc32.Size
	if size <= 0 || crc32.ChecksumIEEE(encoded[:size]) != binary.LittleEndian.Uint32(encoded[size:]) || proto.Unmarshal(encoded[:size], &message) != nil {
		return nil, inherited, errDamagedList
	}
	if version := message.GetFormatVersion(); version != listFormatVersion {
		return nil, inherited, fmt.Errorf("format version is %d, expected %d", version, listFormatVersion)
	}
	for _, listed := range message.GetReleases() {
		release, err := record.DecodeRelease(listed.GetRelease())
		if release == nil {
			return nil, inherited, errors.Join(errDamagedList, err)
		}
		// The result has the monotonic reading of now, so it precedes every later time of this process, even after a clock step.
		selectedAt := now.Add(min(0, time.Unix(0, listed.GetSelectedAtUnixNanoseconds()).Sub(now)))
		list = append(list, listEntry{
			Release: *release, channel: listed.GetChannel(), isUpload: listed.GetIsUpload(), isOnlyStaged: listed.GetIsOnlyStaged(), selectedAt: selectedAt,
			wasComplete: listed.GetWasComplete(),
		})
	}
	inherited.foundTime = time.Unix(min(message.GetInheritedAtUnixSeconds(), now.Unix()), 0)
	for _, id := range message.GetInheritedIds() {
		if len(id) == len(manifest.Digest{}) {
			inherited.ids = append(inherited.ids, manifest.Digest(id))
		}
	}
	return list, inherited, nil
}

// getSelectedPosition also handles a release from a version 1 or 2 record, which has only a Position.
func getSelectedPosition(release *record.Release) record.Position {
	return cmp.Or(release.SelectedPosition, release.Position)
}
