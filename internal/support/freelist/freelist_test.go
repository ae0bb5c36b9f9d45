package freelist

import (
	"runtime"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestListReusesValueUntilItIsCollected(t *testing.T) {
	var list List[[1024]byte]
	newValue := func() *[1024]byte { return new([1024]byte) }
	expected := &[1024]byte{1}
	list.ReturnValue(expected)
	require.Same(t, expected, list.TakeValue(newValue))
	require.NotSame(t, expected, list.TakeValue(newValue))

	list.ReturnValue(&[1024]byte{1})
	runtime.GC()
	require.Zero(t, list.TakeValue(newValue)[0])
}
