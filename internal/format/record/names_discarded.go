package record

import (
	"bytes"
	"encoding/binary"
	"math"
	"slices"
)

// A discard marker is an entry of a NameTable that concerns a binding which only a discarded history had.
// Its key covers the binding's key and digest prefix, and its value is the recovery's encodeEpoch and discardTag.
// For a binding that the selected history has too, the key covers the channel and the positions of the discarded selection.
const (
	discardTag          = math.MaxUint32 - 1
	discardKeySeparator = "\x04"

	// minDiscardedEntryCount is the number of entries, without their markers, that a recovery may add to a full NameTable.
	minDiscardedEntryCount = 512
)

// MergeDiscarded is Merge for the table of a discarded history. It omits the discard markers of
// other, and its oldest entries if they and their markers would evict entries of t.
func (t NameTable) MergeDiscarded(other NameTable) NameTable {
	isOwnKey := map[string]bool{}
	for entry := range slices.Chunk(t, nameEntrySize) {
		isOwnKey[string(entry[:namePrefixSize])] = !isSupersededValue(entry[namePrefixSize:])
	}
	added := slices.DeleteFunc(slices.Collect(slices.Chunk(other, nameEntrySize)), func(entry NameTable) bool {
		return isDiscardMarker(entry) || isOwnKey[string(entry[:namePrefixSize])]
	})
	return t.Merge(slices.Concat(added[max(0, len(added)-t.computeDiscardedEntryLimit()):]...))
}

func (t NameTable) computeDiscardedEntryLimit() int {
	return max((MaxNameCount-len(t)/nameEntrySize)/2, minDiscardedEntryCount)
}

// MarkDiscarded returns t with a discard marker for each binding of t and of discarded that selected lacks.
// recovery is the position of the record that selects the history of selected.
func (t NameTable) MarkDiscarded(selected NameTable, discarded []NameTable, recovery Position) NameTable {
	isSkipped := map[string]bool{} // by key and digest prefix
	for entry := range slices.Chunk(selected, nameEntrySize) {
		isSkipped[string(entry[:2*namePrefixSize])] = true
	}
	var markers []NameTable
	for entry := range slices.Chunk(slices.Concat(slices.Concat(discarded...), t), nameEntrySize) {
		if binding := entry[:2*namePrefixSize]; !isSkipped[string(binding)] && !isDiscardMarker(entry) && !isSupersededValue(entry[namePrefixSize:]) {
			isSkipped[string(binding)] = true
			markers = append(markers, newDiscardMarker(computeDiscardKey(binding), recovery))
		}
	}
	return t.Merge(slices.Concat(markers[max(0, len(markers)-selected.computeDiscardedEntryLimit()):]...))
}

// MarkDiscardedSelections returns t with a discard marker for each release of discarded that the history of selected
// binds too, and that a command outside that history has selected, such as a rollback. recovery is as in MarkDiscarded.
func (t NameTable) MarkDiscardedSelections(selected, discarded *Record, recovery Position) NameTable {
	selectedSegments, discardedSegments := selected.listSegments(), discarded.listSegments()
	isDiscardedPosition := func(position Position) bool {
		return slices.ContainsFunc(discardedSegments, func(segment Segment) bool {
			return segment.spansPosition(position) &&
				!slices.ContainsFunc(selectedSegments, func(own Segment) bool { return own.hasEpochOf(segment) && own.spansPosition(position) })
		})
	}
	var markers []NameTable
	for _, channel := range discarded.State.ListChannelNames() {
		isSkipped := map[string]bool{} // by key
		for _, release := range selected.State.GetChannel(channel).listCommittedReleases() {
			isSkipped[string(computeSelectionKey(channel, &release))] = true
		}
		for _, release := range discarded.State.GetChannel(channel).listCommittedReleases() {
			key := computeSelectionKey(channel, &release)
			if isSkipped[string(key)] || !isDiscardedPosition(release.Position) && !isDiscardedPosition(release.SelectedPosition) {
				continue
			}
			if binding, _ := selected.State.Names.FindBinding(channel, release.Name); binding.HasDigest(release.ManifestDigest) {
				isSkipped[string(key)], markers = true, append(markers, newDiscardMarker(key, recovery))
			}
		}
	}
	return t.Merge(slices.Concat(markers[:min(len(markers), t.computeDiscardedEntryLimit())]...))
}

// DiscardMarkers holds the encoded epoch of each discard marker of a NameTable, by key.
type DiscardMarkers map[string][]byte

// IndexDiscardMarkers returns the discard markers of t.
func (t NameTable) IndexDiscardMarkers() DiscardMarkers {
	markers := DiscardMarkers{}
	for entry := range slices.Chunk(t, nameEntrySize) {
		if isDiscardMarker(entry) {
			markers[string(entry[:namePrefixSize])] = entry[namePrefixSize : 2*namePrefixSize]
		}
	}
	return markers
}

// IsDiscarded reports whether only a discarded history has committed or selected release in channel, and no command has selected it since the recovery.
func (m DiscardMarkers) IsDiscarded(channel string, release *Release) bool {
	return m.FindRecoveryEpoch(channel, release) != Position{}
}

// FindRecoveryEpoch returns the generation and the epoch of the recovery that has discarded release, or zero unless IsDiscarded.
func (m DiscardMarkers) FindRecoveryEpoch(channel string, release *Release) Position {
	if len(m) == 0 {
		return Position{}
	}
	digest := release.JoinVariants().ManifestDigest
	bindingKey := computeDiscardKey(slices.Concat(computeNameKey(channel, release.Name), digest[:namePrefixSize]))
	for _, key := range [][]byte{bindingKey, computeSelectionKey(channel, release)} {
		epoch, isMarked := m[string(key)]
		if isMarked && bytes.Compare(encodeEpoch(release.Position), epoch) < 0 && bytes.Compare(encodeEpoch(release.SelectedPosition), epoch) < 0 {
			return Position{Generation: uint64(binary.BigEndian.Uint32(epoch)), Epoch: uint64(binary.BigEndian.Uint32(epoch[4:]))}
		}
	}
	return Position{}
}

func newDiscardMarker(key []byte, recovery Position) NameTable {
	return binary.BigEndian.AppendUint32(slices.Concat(key, encodeEpoch(recovery)), discardTag)
}

func computeSelectionKey(channel string, release *Release) []byte {
	selection := []byte(channel + "/" + release.Name)
	for _, position := range []Position{release.Position, release.SelectedPosition} {
		for _, field := range []uint64{position.Generation, position.Epoch, position.Sequence, position.Nonce} {
			selection = binary.BigEndian.AppendUint64(selection, field)
		}
	}
	return computeDiscardKey(selection)
}

func isDiscardMarker(entry NameTable) bool {
	return binary.BigEndian.Uint32(entry[2*namePrefixSize:]) == discardTag
}

func computeDiscardKey(binding []byte) []byte {
	return computeNameKey(discardKeySeparator, string(binding))
}

// encodeEpoch returns the generation and the epoch of position in 8 bytes that sort as positions do.
func encodeEpoch(position Position) []byte {
	return binary.BigEndian.AppendUint64(nil, min(position.Generation, math.MaxUint32)<<32|min(position.Epoch, math.MaxUint32))
}
