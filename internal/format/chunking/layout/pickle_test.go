package layout

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// examplePickle is {"module": Module(weight=Parameter(tensor)), "fp8": [tensor]} in protocol 4,
// where the module's state refers back to the module.
const examplePickle = "\x80\x04}(\x8c\x06module\x8c\x08torch.nn\x8c\x06Linear\x93)\x81\x94}(\x8c\x04selfh\x00\x8c\x06weight" +
	"ctorch._utils\n_rebuild_parameter\nctorch._utils\n_rebuild_tensor_v2\n" +
	"((\x8c\x07storagectorch\nBFloat16Storage\n\x8c\x010\x8c\x03cpuK\x06tQK\x00K\x02K\x03\x86K\x03K\x01\x86\x89}tR\x88}\x87Rub" +
	"\x8c\x03fp8]ctorch._utils\n_rebuild_tensor_v3\n" +
	"((\x8c\x07storagectorch.storage\nUntypedStorage\n\x8c\x011\x8c\x03cpuK\x04tQK\x00K\x04\x85K\x01\x85\x89}ctorch\nfloat8_e5m2\ntRau."

func findStorages(pickle string) (map[string]pyTorchStorage, error) {
	root, err := parsePickle([]byte(pickle))
	finder := storageFinder{storages: map[string]pyTorchStorage{}, isVisited: map[*pickleObject]bool{}}
	finder.visitValue(root, "", 0)
	return finder.storages, err
}

func TestPickleNamesNestedTensors(t *testing.T) {
	actual, err := findStorages(examplePickle)
	require.NoError(t, err)
	require.Equal(t, map[string]pyTorchStorage{"0": {"module.weight", BF16, []int64{2, 3}}, "1": {"fp8.0", FP8E5M2, []int64{4}}}, actual)
}

func TestPickleLimitsResources(t *testing.T) {
	for name, pickle := range map[string]string{
		"string of 8 EiB":  "\x8d\xff\xff\xff\xff\xff\xff\xff\x7f.",
		"too many opcodes": strings.Repeat("N0", maxPickleOpcodeCount) + "N.",
		"unknown opcode":   "N\xff.",
	} {
		_, err := findStorages(pickle)
		require.Error(t, err, name)
	}
	// Each tuple holds the preceding one twice, which gives 2^100000 paths.
	storages, err := findStorages(")" + strings.Repeat("q\x00h\x00\x86", 100_000) + ".")
	require.NoError(t, err)
	require.Empty(t, storages)
}

func FuzzPickle(f *testing.F) {
	f.Add(examplePickle)
	f.Fuzz(func(t *testing.T, pickle string) {
		storages, _ := findStorages(pickle)
		for _, storage := range storages {
			require.LessOrEqual(t, len(storage.name), maxNameLength)
			require.LessOrEqual(t, len(storage.shape), maxRank)
		}
	})
}
