package pieceset

import (
	"math"
	"math/bits"
	"math/rand/v2"
	"slices"

	"github.com/bits-and-blooms/bitset"
)

const wordBits = 64

// Candidates narrows the pieces that one transfer could carry to the rarest.
// All sets of one search must have the same length. The zero value is ready to use.
type Candidates struct {
	words, spare []candidateWord
}

type candidateWord struct {
	index int
	mask  uint64
}

// CollectPieces starts a search among the pieces of offered, from start to before end,
// that no excluded set has. It keeps those in the first wordCount words that
// have any, or only the first piece if wordCount is 0. It reports whether there are any.
func (c *Candidates) CollectPieces(offered *bitset.BitSet, start, end uint, wordCount int, excluded ...*bitset.BitSet) bool {
	c.words = c.words[:0]
	words := offered.Words()[:(end+wordBits-1)/wordBits]
	for index := int(start / wordBits); index < len(words) && len(c.words) < max(wordCount, 1); index++ {
		if len(excluded) > 0 {
			if index += countSubsetWords(words[index:], excluded[0].Words()[index:]); index == len(words) {
				break
			}
		}
		mask := words[index]
		for _, set := range excluded {
			mask &^= set.Words()[index]
		}
		if index == int(end/wordBits) {
			mask &^= math.MaxUint64 << (end % wordBits)
		}
		if wordCount == 0 {
			mask &= -mask
		}
		if mask != 0 {
			c.words = append(c.words, candidateWord{index: index, mask: mask})
		}
	}
	return len(c.words) > 0
}

// countSubsetWords returns the number of leading words of offered that have no piece outside held.
// One early missing piece makes every search pass most of a content.
func countSubsetWords(offered, held []uint64) int {
	held = held[:len(offered)]
	for index, word := range offered {
		if word&^held[index] != 0 {
			return index
		}
	}
	return len(offered)
}

// CollectLastPieces is CollectPieces for the last one or two words that have any candidate.
func (c *Candidates) CollectLastPieces(offered *bitset.BitSet, end uint, excluded ...*bitset.BitSet) {
	start := end - min(end, wordBits)
	for !c.CollectPieces(offered, start, end, 2, excluded...) && start > 0 {
		start, end = start-min(start, wordBits), start
	}
}

// CountWords returns the number of words that have a candidate.
func (c *Candidates) CountWords() int { return len(c.words) }

// ExcludeHeld drops the candidates that any of sets has, unless none would remain.
// It reports whether the candidates are now outside sets.
func (c *Candidates) ExcludeHeld(sets ...*bitset.BitSet) bool {
	c.spare = c.spare[:0]
	for _, word := range c.words {
		for _, set := range sets {
			word.mask &^= set.Words()[word.index]
		}
		if word.mask != 0 {
			c.spare = append(c.spare, word)
		}
	}
	if len(c.spare) == 0 {
		return false
	}
	c.words, c.spare = c.spare, c.words
	return true
}

// GetFirst returns the lowest candidate.
func (c *Candidates) GetFirst() uint {
	return uint(c.words[0].index*wordBits + bits.TrailingZeros64(c.words[0].mask))
}

// RemoveFirst drops the lowest candidate, and reports whether any remains.
func (c *Candidates) RemoveFirst() bool {
	if c.words[0].mask &= c.words[0].mask - 1; c.words[0].mask == 0 {
		c.words = slices.Delete(c.words, 0, 1)
	}
	return len(c.words) > 0
}

// ChooseRandom returns any candidate, so that nodes that search at the same time choose different ones.
func (c *Candidates) ChooseRandom(random *rand.Rand) uint {
	word := c.words[random.IntN(len(c.words))]
	for range random.IntN(bits.OnesCount64(word.mask)) {
		word.mask &= word.mask - 1
	}
	return uint(word.index*wordBits + bits.TrailingZeros64(word.mask))
}
