package credentials

import (
	"bytes"
	"crypto/sha256"
	"encoding/json"
	"encoding/pem"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// createScannedFleet returns a fleet's scanner and the content of its files, by path.
func createScannedFleet(tb testing.TB) (*KeyScanner, map[string][]byte) {
	tb.Helper()
	directory := tb.TempDir()
	require.NoError(tb, Init(directory))
	operatorDirectory := filepath.Join(directory, OperatorDirectory)
	authority, err := LoadAuthority(operatorDirectory, "")
	require.NoError(tb, err)
	_, err = authority.WriteDirectory(filepath.Join(directory, "issued"), Identity{Role: RoleNode}, time.Hour)
	require.NoError(tb, err)
	scanner, err := NewKeyScanner(operatorDirectory)
	require.NoError(tb, err)

	contents := map[string][]byte{}
	for _, path := range []string{"operator/authority.key", "operator/authority.crt", "operator/identity.pem", "node/identity.pem", "issued/identity.pem"} {
		contents[path], err = os.ReadFile(filepath.Join(directory, path))
		require.NoError(tb, err)
	}
	return scanner, contents
}

func TestKeyScannerRecognizesOnlyTheFleetsKeys(t *testing.T) {
	scanner, own := createScannedFleet(t)
	_, foreign := createScannedFleet(t)
	checkContent := func(content ...[]byte) error {
		data := slices.Concat(content...)
		return scanner.CheckRead(bytes.NewReader(data), 0, data)
	}
	certificate, nodeKey := pem.Decode(own["node/identity.pem"])
	authorityKey, _ := pem.Decode(own["operator/authority.key"])
	issuedJSON, err := json.Marshal(map[string]string{"identity": string(own["issued/identity.pem"])})
	require.NoError(t, err)
	for name, content := range map[string][]byte{
		"authority":               own["operator/authority.key"],
		"operator":                own["operator/identity.pem"],
		"node without its cert":   nodeKey,
		"issued node":             own["issued/identity.pem"],
		"issued node, CRLF":       bytes.ReplaceAll(own["issued/identity.pem"], []byte("\n"), []byte("\r\n")),
		"issued node, indented":   bytes.ReplaceAll(own["issued/identity.pem"], []byte("\n"), []byte("\n    ")),
		"issued node, JSON":       issuedJSON,
		"DER":                     authorityKey.Bytes,
		"after another fleet key": slices.Concat(foreign["operator/authority.key"], own["operator/authority.key"]),
	} {
		for paddingSize := range 4 * wordSize {
			require.ErrorIs(t, checkContent(make([]byte, 5000+paddingSize), content, make([]byte, 100)), ErrPrivateKey, name)
		}
	}
	require.NoError(t, checkContent(own["operator/authority.crt"], pem.EncodeToMemory(certificate), foreign["operator/authority.key"], foreign["node/identity.pem"]))
	require.ErrorIs(t, scanner.CheckHash(sha256.Sum256(own["operator/authority.key"])), ErrPrivateKey)
	require.ErrorIs(t, scanner.CheckHash(sha256.Sum256(own["node/identity.pem"])), ErrPrivateKey)
	require.NoError(t, scanner.CheckHash(sha256.Sum256(own["operator/authority.crt"])))
	require.NoError(t, checkContent([]byte(pemKeyPrefix), []byte(derKeyPrefix)))
}

func TestKeyScannerRefusesEveryReadThatOverlapsAKey(t *testing.T) {
	scanner, own := createScannedFleet(t)
	file := slices.Concat(make([]byte, 200), own["operator/authority.key"], make([]byte, 200))
	keyOffset := bytes.Index(file, []byte(pemKeyPrefix))
	for _, size := range []int{1, 40, 130} {
		for offset := range len(file) - size {
			err := scanner.CheckRead(bytes.NewReader(file), int64(offset), file[offset:offset+size])
			if offset < keyOffset+pemKeySize && offset+size > keyOffset {
				require.ErrorIs(t, err, ErrPrivateKey, "%d bytes at %d", size, offset)
			} else if offset > keyOffset+pemKeySize || offset+size < keyOffset {
				require.NoError(t, err, "%d bytes at %d", size, offset)
			}
		}
	}
}

func FuzzKeyScanner(f *testing.F) {
	scanner, _ := createScannedFleet(f)
	_, foreign := createScannedFleet(f)
	f.Add(foreign["node/identity.pem"], uint16(700))
	f.Add([]byte(derKeyPrefix), uint16(3))
	f.Fuzz(func(t *testing.T, file []byte, offset uint16) {
		start := min(int(offset), len(file))
		require.NoError(t, scanner.CheckRead(bytes.NewReader(file), int64(start), file[start:]))
	})
}

func BenchmarkKeyScanner(b *testing.B) {
	scanner, _ := createScannedFleet(b)
	random := make([]byte, 1<<20)
	_, _ = rand.NewChaCha8([32]byte{}).Read(random)
	digits := slices.Clone(random)
	for index := range digits {
		digits[index] = '0' + digits[index]%10
	}
	for name, data := range map[string][]byte{"random": random, "digits": digits} {
		b.Run(name, func(b *testing.B) {
			b.SetBytes(int64(len(data)))
			for b.Loop() {
				require.NoError(b, scanner.CheckRead(bytes.NewReader(data), 0, data))
			}
		})
	}
}
