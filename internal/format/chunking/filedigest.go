package chunking

import (
	"slices"

	"lukechampine.com/blake3/guts"

	"rackswarm/internal/format/manifest"
)

// subtreeID names the node of a BLAKE3 tree that covers the leaves from index<<level up to (index+1)<<level.
type subtreeID struct {
	level int
	index int64
}

type subtree struct {
	id   subtreeID
	node guts.Node
}

// compressLeaf returns the subtree of data, which is the leaf at offset of its file.
func compressLeaf(offset int64, data []byte) subtree {
	return subtree{subtreeID{0, offset / leafSize}, guts.CompressSlice(slices.Clip(data), &guts.IV, uint64(offset/guts.ChunkSize), 0)}
}

// fileDigester computes the BLAKE3 of a file from leaves that arrive in any order. Its zero value is ready.
type fileDigester struct {
	// digest is zero until every leaf is added.
	digest manifest.Digest
	// chainingValues are those of the subtrees whose sibling is incomplete.
	chainingValues map[subtreeID][8]uint32
}

func (d *fileDigester) addLeaf(fileSize int64, leaf subtree) {
	id, node, leafCount := leaf.id, leaf.node, (fileSize+leafSize-1)/leafSize
	for ; 1<<id.level < leafCount; id = (subtreeID{id.level + 1, id.index / 2}) {
		siblingID := subtreeID{id.level, id.index ^ 1}
		if siblingID.index<<id.level >= leafCount {
			continue
		}
		own := guts.ChainingValue(node)
		sibling, isComplete := d.chainingValues[siblingID]
		if !isComplete {
			if d.chainingValues == nil {
				d.chainingValues = map[subtreeID][8]uint32{}
			}
			d.chainingValues[id] = own
			return
		}
		if delete(d.chainingValues, siblingID); id.index < siblingID.index {
			node = guts.ParentNode(own, sibling, &guts.IV, 0)
		} else {
			node = guts.ParentNode(sibling, own, &guts.IV, 0)
		}
	}
	node.Flags |= guts.FlagRoot
	output := guts.WordsToBytes(guts.CompressNode(node))
	d.digest, d.chainingValues = manifest.Digest(output[:]), nil
}
