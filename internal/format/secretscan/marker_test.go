package secretscan

import (
	"bytes"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

// findMarkerByComparison is the definition of findMarker.
func findMarkerByComparison(data []byte) int {
	for offset := range data {
		if slices.ContainsFunc(markers, func(marker []byte) bool { return bytes.HasPrefix(data[offset:], marker) }) {
			return offset
		}
	}
	return -1
}

func TestEveryMarkerIsFoundAtEveryOffsetAmongNonASCIIBytes(t *testing.T) {
	const size = 600
	for _, marker := range markers {
		for offset := range size - len(marker) + 1 {
			data := bytes.Repeat([]byte{0xff}, size)
			clear(data[130:150]) // The words up to some later offset are then looked up.
			copy(data[offset:], marker)
			for _, start := range []int{0, offset % 13, offset} {
				require.Equal(t, offset, findMarker(data, start), "%q from %d", marker, start)
			}
		}
	}
}

func FuzzFindMarker(f *testing.F) {
	f.Add(slices.Concat(bytes.Repeat([]byte{0x80}, 200), make([]byte, 20), bytes.Repeat([]byte{0x80}, 500)), uint16(333), uint8(1))
	f.Fuzz(func(t *testing.T, background []byte, offset uint16, markerIndex uint8) {
		data := slices.Insert(slices.Clone(background), int(offset)%(len(background)+1), markers[int(markerIndex)%len(markers)]...)
		require.Equal(t, findMarkerByComparison(data), findMarker(data, 0))
	})
}
