package replica

import (
	"maps"
	"slices"
	"time"

	"rackswarm/internal/format/manifest"
	"rackswarm/internal/format/record"
)

// maxTotalExpiredCount is the sum of maxExpiredCount beyond which the channels share it.
const maxTotalExpiredCount = 64 * maxExpiredCount

// listIndex finds entries of a releaseList in a time that does not grow with the number of channels. It is immutable.
type listIndex struct {
	list releaseList
	// The values have the order of list.
	byChannel        map[string][]*listEntry
	byManifestDigest map[manifest.Digest][]*listEntry
	// The values are the first such entries of list.
	committedByID      map[manifest.Digest]*listEntry
	bySelectedPosition map[record.Position]*listEntry
}

func newListIndex(list releaseList) *listIndex {
	x := &listIndex{
		list: list, byChannel: map[string][]*listEntry{}, byManifestDigest: make(map[manifest.Digest][]*listEntry, len(list)),
		committedByID: make(map[manifest.Digest]*listEntry, len(list)), bySelectedPosition: make(map[record.Position]*listEntry, len(list)),
	}
	for index := range list {
		entry := &list[index]
		x.byChannel[entry.channel] = append(x.byChannel[entry.channel], entry)
		x.byManifestDigest[entry.ManifestDigest] = append(x.byManifestDigest[entry.ManifestDigest], entry)
		if !entry.isUpload && x.committedByID[entry.GetID()] == nil {
			x.committedByID[entry.GetID()] = entry
		}
		if position := getSelectedPosition(&entry.Release); x.bySelectedPosition[position] == nil {
			x.bySelectedPosition[position] = entry
		}
	}
	return x
}

// findSelection returns the committed entry of the command that has selected release, or nil.
func (x *listIndex) findSelection(release *record.Release) *listEntry {
	for _, entry := range x.byManifestDigest[release.ManifestDigest] {
		if !entry.isUpload && entry.GetID() == release.GetID() && getSelectedPosition(&entry.Release) == getSelectedPosition(release) {
			return entry
		}
	}
	return nil
}

// listChannel returns a copy of the entries of one channel.
func (x *listIndex) listChannel(name string) releaseList {
	list := make(releaseList, len(x.byChannel[name]))
	for index, entry := range x.byChannel[name] {
		list[index] = *entry
	}
	return list
}

// addChannels returns the list after releaseList.addChannel for each of channels.
func (x *listIndex) addChannels(channels map[string]record.Channel, retainedCount int, now time.Time) releaseList {
	// addChannel keeps maxExpiredCount contents beyond its argument.
	retainedCount -= max(0, maxExpiredCount-maxTotalExpiredCount/max(len(x.byChannel), 1))
	var changed releaseList
	for _, name := range slices.Sorted(maps.Keys(channels)) {
		changed = append(changed, x.listChannel(name).addChannel(name, channels[name], retainedCount, now)...)
	}
	slices.SortStableFunc(changed, func(a, b listEntry) int { return b.Position.Compare(a.Position) })
	merged := make(releaseList, 0, len(x.list)+len(changed))
	for index := range x.list {
		entry := &x.list[index]
		for len(changed) > 0 && changed[0].Position.Compare(entry.Position) > 0 {
			merged, changed = append(merged, changed[0]), changed[1:]
		}
		if _, isChanged := channels[entry.channel]; !isChanged {
			merged = append(merged, *entry)
		}
	}
	return append(merged, changed...)
}

// getIndex returns the index of d.list.
func (d *decisionInputs) getIndex() *listIndex {
	if d.index != nil {
		return d.index
	}
	return newListIndex(d.list)
}
