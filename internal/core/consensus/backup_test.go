package consensus

import (
	"testing"

	"github.com/stretchr/testify/require"

	"rackswarm/internal/format/record"
)

func FuzzDecodeBackup(f *testing.F) {
	verify := func(envelope []byte) (*record.Record, error) { return &record.Record{Envelope: envelope}, nil }
	state := NewState()
	state.Head, _ = verify([]byte("head"))
	f.Add(EncodeBackup(state))
	f.Add(state.encode())
	f.Fuzz(func(t *testing.T, encoded []byte) {
		_, _ = DecodeBackup(encoded, verify)
		if decoded, err := decodeState(encoded, verify); err == nil { // No input has the checksum by chance.
			_, err = DecodeBackup(EncodeBackup(decoded), verify)
			require.NoError(t, err)
		}
	})
}
