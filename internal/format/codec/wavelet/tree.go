package wavelet

import "slices"

const (
	alphabetSize = 256
	// A tree is built from minSampleCount symbols, or from samplesPerLeaf for each distinct one if that is much more.
	minSampleCount = 1024
	samplesPerLeaf = 48
	// unsampledSymbol marks the leaf of all symbols that the sample lacks.
	unsampledSymbol = alphabetSize
)

// symbolSet has a bit for each byte value. The value's low 4 bits and its high bit
// select the byte, so that two 16-byte shuffles can look it up.
type symbolSet [4]uint64

func getSetIndex(symbol byte) uint { return uint(symbol&0x80 | symbol&15<<3 | symbol>>4&7) }

func (s *symbolSet) addSymbol(symbol byte) {
	index := getSetIndex(symbol)
	s[index/64] |= 1 << (index % 64)
}

// getBit returns 1 if s contains symbol, and otherwise 0.
func (s *symbolSet) getBit(symbol byte) byte {
	index := getSetIndex(symbol)
	return byte(s[index/64] >> (index % 64) & 1)
}

type treeNode struct {
	members symbolSet
	// children, indexed by the bit in the bitmap, are nil in a leaf.
	children                  [2]*treeNode
	weight, leafCount, symbol int32
}

func (n *treeNode) isConstant() bool { return n.leafCount == 1 && n.symbol != unsampledSymbol }

// treeBuilder is the reusable memory of a Huffman tree.
type treeBuilder struct {
	histogram [alphabetSize]int32
	// sortKeys hold a leaf's weight above its symbol.
	sortKeys [alphabetSize]int32
	nodes    [2*alphabetSize + 1]treeNode
}

// sampleSymbols returns a sort key for each distinct value in about sampleCount of symbols.
func (b *treeBuilder) sampleSymbols(symbols []byte, sampleCount int) []int32 {
	clear(b.histogram[:])
	// An odd step visits every column of a matrix whose row length is a power of two.
	for index, step := 0, len(symbols)/sampleCount|1; index < len(symbols); index += step {
		b.histogram[symbols[index]]++
	}
	keys := b.sortKeys[:0]
	for symbol, count := range &b.histogram {
		if count > 0 {
			keys = append(keys, count<<8|int32(symbol))
		}
	}
	return keys
}

// buildTree returns the root of a Huffman tree for a sample of symbols.
func (b *treeBuilder) buildTree(symbols []byte) *treeNode {
	keys := b.sampleSymbols(symbols, minSampleCount)
	if sampleCount := samplesPerLeaf * len(keys); sampleCount > 2*minSampleCount {
		keys = b.sampleSymbols(symbols, sampleCount)
	}
	slices.Sort(keys)
	leaves := append(b.nodes[:0], treeNode{weight: 1, leafCount: 1, symbol: unsampledSymbol})
	var sampled symbolSet
	for _, key := range keys {
		leaves = append(leaves, treeNode{weight: key >> 8, leafCount: 1, symbol: key & 0xff})
		leaves[len(leaves)-1].members.addSymbol(byte(key))
		sampled.addSymbol(byte(key))
	}
	for index, word := range sampled {
		leaves[0].members[index] = ^word
	}

	// Both queues are sorted by weight.
	innerNodes := leaves[len(leaves):]
	popLightest := func() (node *treeNode) {
		if len(innerNodes) == 0 || len(leaves) > 0 && leaves[0].weight <= innerNodes[0].weight {
			node, leaves = &leaves[0], leaves[1:]
		} else {
			node, innerNodes = &innerNodes[0], innerNodes[1:]
		}
		return node
	}
	for range keys {
		one, zero := popLightest(), popLightest()
		innerNodes = innerNodes[:len(innerNodes)+1]
		parent := &innerNodes[len(innerNodes)-1]
		parent.children, parent.weight, parent.leafCount = [2]*treeNode{zero, one}, zero.weight+one.weight, zero.leafCount+one.leafCount
		for index := range parent.members {
			parent.members[index] = zero.members[index] | one.members[index]
		}
	}
	return popLightest()
}
