package chunking

import (
	"bytes"
	"errors"
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"rackswarm/internal/format/chunking/layout/layouttest"
	"rackswarm/test/knownissue"
)

func TestSparseModelWhoseLastTensorIsZeroIsAccepted(t *testing.T) {
	const tensorSize = 8 << 20
	content := layouttest.EncodeSafetensors("", []layouttest.Tensor{{Name: "a", Data: bytes.Repeat([]byte{1}, tensorSize)}, {Name: "b", Data: make([]byte, tensorSize)}})
	directory := writeTree(t, map[string][]byte{"model.safetensors": content[:len(content)-tensorSize]})
	require.NoError(t, os.Truncate(directory+"/model.safetensors", int64(len(content))))
	knownissue.ExpectFailure(t, "a complete sparse model cannot be told from an unfinished one", errors.Is(scanAndCheck(t, directory), ErrIncomplete))
}

func TestCompleteModelInADirectoryIsAcceptedBesideAStaleShardIndex(t *testing.T) {
	shard := layouttest.EncodeSafetensors("", []layouttest.Tensor{{Name: "weight", Data: []byte("data")}})
	files := map[string][]byte{"model-00001-of-00002.safetensors": shard, "model-00002-of-00002.safetensors": shard}
	require.NoError(t, scanAndCheck(t, writeTree(t, files)))
	files["model.safetensors.index.json"] = []byte(`{"weight_map": {"a": "model-00001-of-00005.safetensors"}}`)
	err := scanAndCheck(t, writeTree(t, files))
	if err != nil {
		require.ErrorContains(t, err, "if it is stale")
	}
	knownissue.ExpectFailure(t, "a stale shard index in a directory cannot be told from one whose shards are still arriving", err != nil)
}
