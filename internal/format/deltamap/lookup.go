package deltamap

import (
	"math/bits"

	"github.com/bits-and-blooms/bitset"
)

const (
	// A key is a run of signs. Each anchor has keyCount of them, so that probably one has no flipped sign.
	keySpacing = 16
	minKeyBits = 16
	maxKeyBits = 24
	keyCount   = (signCount-maxKeyBits)/keySpacing + 1
	// A slot is shared by 1 << slotShift keys.
	slotShift = 3
)

// anchorTable finds the anchors of an index at any offset of other data, by locality-sensitive hashing.
type anchorTable struct {
	anchors []anchor
	// usedKeys stays in the processor's cache, and spares about 97% of the accesses to slots.
	usedKeys *bitset.BitSet
	keyMask  uint64
	// slots holds anchor index × keyCount + key index. A collision drops the
	// earlier entry, which bounds the time of a search whatever the data.
	slots []uint32
}

func newAnchorTable(anchors []anchor) *anchorTable {
	keyBits := min(max(bits.Len(uint(len(anchors)*keyCount))+5, minKeyBits), maxKeyBits)
	table := &anchorTable{anchors: anchors, usedKeys: bitset.New(1 << keyBits), keyMask: 1<<keyBits - 1, slots: make([]uint32, 1<<(keyBits-slotShift))}
	for index := range anchors {
		var signs [signCount/64 + 1]uint64
		copy(signs[:], anchors[index].signs[:])
		for keyIndex := range keyCount {
			key := extractWord(signs[:], keyIndex*keySpacing) & table.keyMask
			table.usedKeys.Set(uint(key))
			table.slots[key>>slotShift] = uint32(index*keyCount + keyIndex)
		}
	}
	return table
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
			key := extractWord(signs, position) & t.keyMask
			if !t.usedKeys.Test(uint(key)) {
				continue
			}
			entry := int(t.slots[key>>slotShift])
			start := position - entry%keyCount*keySpacing
			if start < 0 || start+signCount > count {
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
