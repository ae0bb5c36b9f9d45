package deltamap

import "math/bits"

const (
	// A key is a run of signs. Each anchor has keyCount of them, so that probably one has no flipped sign.
	keySpacing = 16
	minKeyBits = 16
	maxKeyBits = 22
	keyCount   = (signCount-maxKeyBits)/keySpacing + 1
)

// anchorTable finds the anchors of an index at any offset of other data, by locality-sensitive hashing.
type anchorTable struct {
	anchors []anchor
	// slots maps a key to 1 + anchor index × keyCount + key index. A collision drops the
	// earlier entry, which bounds the time of a search whatever the data.
	slots []uint32
}

func newAnchorTable(anchors []anchor) *anchorTable {
	keyBits := min(max(bits.Len(uint(len(anchors)*keyCount))+3, minKeyBits), maxKeyBits)
	table := &anchorTable{anchors: anchors, slots: make([]uint32, 1<<keyBits)}
	for index := range anchors {
		var signs [signCount/64 + 1]uint64
		copy(signs[:], anchors[index].signs[:])
		for keyIndex := range keyCount {
			*table.getSlot(signs[:], keyIndex*keySpacing) = uint32(1 + index*keyCount + keyIndex)
		}
	}
	return table
}

func (t *anchorTable) getSlot(signs []uint64, position int) *uint32 {
	return &t.slots[extractWord(signs, position)&uint64(len(t.slots)-1)]
}

// extractWord returns the 64 bits at position of words, which has a spare word at its end.
func extractWord(words []uint64, position int) uint64 {
	index, shift := uint(position)/64, uint(position)%64
	return words[index]>>shift | words[index+1]<<(64-shift)
}

// findAnchor returns an anchor that is similar to the fingerprint at offset of data, or nil.
func (t *anchorTable) findAnchor(data []byte) (_ *anchor, offset int) {
	signs := make([]uint64, len(data)/signSpacing/64+2)
	for phase := range signSpacing {
		clear(signs)
		count := (len(data) - phase) / signSpacing
		for index := range count {
			signs[index/64] |= uint64(data[phase+index*signSpacing]>>7) << (index % 64)
		}
		for position := range count {
			entry := int(*t.getSlot(signs, position)) - 1
			start := position - entry%keyCount*keySpacing
			if entry < 0 || start < 0 || start+signCount > count {
				continue
			}
			var actual fingerprint
			for word := range actual.signs {
				actual.signs[word] = extractWord(signs, start+64*word)
			}
			candidate, offset := &t.anchors[entry/keyCount], phase+start*signSpacing
			if candidate.hasSimilarSigns(actual) && candidate.isSimilar(computeFingerprint(data[offset:])) {
				return candidate, offset
			}
		}
	}
	return nil, 0
}
