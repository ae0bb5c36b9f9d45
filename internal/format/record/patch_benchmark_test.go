package record

import (
	"bytes"
	"compress/flate"
	"crypto/rand"
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
)

// BenchmarkLargeRecord measures what a node spends on one record of 1,000 full channels and a full table of names.
func BenchmarkLargeRecord(b *testing.B) {
	f := newScopedFleet(b)
	parent := f.mustSign(f.Operator, f.second, addChannels(MaxChannelCount-2), func(next *State) {
		next.Names = make(NameTable, MaxNameCount*nameEntrySize)
		_, _ = rand.Read(next.Names)
	})
	child := f.mustSign(f.tts, parent, publishInChannel("tts", "v3"))
	b.Run("whole", func(b *testing.B) {
		var compressed bytes.Buffer
		writer, _ := flate.NewWriterDict(&compressed, flate.DefaultCompression, parent.Envelope)
		_, _ = writer.Write(child.Envelope)
		require.NoError(b, writer.Close())
		for b.Loop() {
			_, err := Verify(f.Node, child.Envelope)
			require.NoError(b, err)
		}
		b.ReportMetric(float64(compressed.Len()), "wire-bytes")
		b.ReportMetric(float64(len(child.Envelope)), "envelope-bytes")
	})
	for _, checksScope := range []bool{false, true} {
		b.Run(fmt.Sprint("patch/checksScope=", checksScope), func(b *testing.B) {
			patch := child.EncodePatch(parent)
			for b.Loop() {
				verified, err := (&Verifier{trusted: f.Node, last: parent}).Verify(patch, parent)
				if require.NoError(b, err); checksScope {
					require.NoError(b, parent.CheckPublisherChild(verified))
				}
			}
			b.ReportMetric(float64(len(patch)), "wire-bytes")
		})
	}
}
