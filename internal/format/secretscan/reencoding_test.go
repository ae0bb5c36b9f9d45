package secretscan

import (
	"bytes"
	"encoding/base64"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestFleetKeyIsFoundInUTF16NestedBase64AndPaddedGzip(t *testing.T) {
	scanner, own := createScannedFleet(t)
	encodeWrapped := func(offset int, content []byte) []byte {
		encoded := base64.StdEncoding.AppendEncode(nil, append(bytes.Repeat([]byte("#"), offset), content...))
		return bytes.Join(slices.Collect(slices.Chunk(encoded, 76)), []byte("\n"))
	}
	for _, path := range []string{"operator/authority.key", "issued/identity.pem"} {
		key := own[path]
		spaced := bytes.Join(bytes.Split(key, nil), []byte{0})
		for name, content := range map[string][]byte{
			"UTF-16LE":    slices.Concat([]byte("\xff\xfe"), spaced, []byte{0}),
			"UTF-16BE":    slices.Concat([]byte("\xfe\xff\x00"), spaced),
			"padded gzip": slices.Concat(compressContent(t, newGzipWriter, nil), make([]byte, 10240), compressContent(t, newGzipWriter, append(make([]byte, 1000), key...))),
		} {
			require.ErrorIs(t, checkEncodedContent(scanner.AllowSecrets(), content), ErrFleetKey, "%s as %s", path, name)
		}
		for offset := range 57 {
			content := encodeWrapped(offset, base64.StdEncoding.AppendEncode(nil, key))
			require.ErrorIs(t, checkEncodedContent(scanner.AllowSecrets(), content), ErrFleetKey, "%s at offset %d", path, offset)
		}
		require.ErrorIs(t, checkEncodedContent(scanner.AllowSecrets(), encodeWrapped(0, encodeWrapped(0, key))), ErrFleetKey, path)
	}
}

func TestFirstSegmentOfASpannedZIPIsUnsearchable(t *testing.T) {
	scanner, _ := createScannedFleet(t)
	for _, size := range []int{1000, 2 * maxConfigurationSize} {
		segment := append([]byte("PK\x07\x08PK\x03\x04"), make([]byte, size)...)
		require.ErrorIs(t, checkEncodedContent(scanner, segment), ErrSecret)
		require.ErrorIs(t, checkEncodedContent(scanner.AllowSecrets(), segment), ErrUnsearchable)
	}
}
