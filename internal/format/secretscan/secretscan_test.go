package secretscan

import (
	"bytes"
	"crypto/sha256"
	"encoding/base64"
	"encoding/json"
	"encoding/pem"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"rackswarm/internal/format/credentials"
)

// createScannedFleet returns a fleet's scanner and the content of its files, by path.
func createScannedFleet(tb testing.TB) (*Scanner, map[string][]byte) {
	tb.Helper()
	directory := tb.TempDir()
	require.NoError(tb, credentials.Init(directory))
	operatorDirectory := filepath.Join(directory, credentials.OperatorDirectory)
	authority, err := credentials.LoadAuthority(operatorDirectory, "")
	require.NoError(tb, err)
	_, err = authority.WriteDirectory(filepath.Join(directory, "issued"), credentials.Identity{Role: credentials.RoleNode}, time.Hour)
	require.NoError(tb, err)
	scanner, err := New(operatorDirectory)
	require.NoError(tb, err)

	contents := map[string][]byte{}
	for _, path := range []string{"operator/authority.key", "operator/authority.crt", "operator/identity.pem", "node/identity.pem", "issued/identity.pem"} {
		contents[path], err = os.ReadFile(filepath.Join(directory, path))
		require.NoError(tb, err)
	}
	return scanner, contents
}

func TestScannerRecognizesOnlyTheFleetsKeys(t *testing.T) {
	scanner, own := createScannedFleet(t)
	_, foreign := createScannedFleet(t)
	checkContent := func(content ...[]byte) error {
		data := slices.Concat(content...)
		return scanner.AllowSecrets().CheckRead(bytes.NewReader(data), 0, data)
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
			require.ErrorIs(t, checkContent(make([]byte, 5000+paddingSize), content, make([]byte, 100)), ErrFleetKey, name)
		}
	}
	require.NoError(t, checkContent(own["operator/authority.crt"], pem.EncodeToMemory(certificate), foreign["operator/authority.key"], foreign["node/identity.pem"]))
	require.ErrorIs(t, scanner.CheckHash(sha256.Sum256(own["operator/authority.key"])), ErrFleetKey)
	require.ErrorIs(t, scanner.CheckHash(sha256.Sum256(own["node/identity.pem"])), ErrFleetKey)
	require.NoError(t, scanner.CheckHash(sha256.Sum256(own["operator/authority.crt"])))
	require.NoError(t, checkContent([]byte(pemKeyPrefix), []byte(derKeyPrefix)))
}

func TestScannerRefusesEveryReadThatOverlapsAKey(t *testing.T) {
	scanner, own := createScannedFleet(t)
	file := slices.Concat(make([]byte, maxKeySize+400), own["operator/authority.key"], make([]byte, maxKeySize+400))
	const pemKeySize = 64
	keyOffset := bytes.Index(file, []byte(pemKeyPrefix))
	for _, size := range []int{1, 40, 130} {
		for offset := range len(file) - size {
			err := scanner.CheckRead(bytes.NewReader(file), int64(offset), file[offset:offset+size])
			if offset < keyOffset+pemKeySize && offset+size > keyOffset {
				require.ErrorIs(t, err, ErrFleetKey, "%d bytes at %d", size, offset)
			} else if offset > len(file)-400 || offset+size < 400 {
				require.NoError(t, err, "%d bytes at %d", size, offset)
			}
		}
	}
}

func TestScannerRefusesOtherKeysUnlessAllowed(t *testing.T) {
	scanner, own := createScannedFleet(t)
	checkContent := func(scanner *Scanner, content []byte) error {
		data := slices.Concat(make([]byte, 100_003), content)
		return scanner.CheckRead(bytes.NewReader(data), 0, data)
	}
	for _, label := range []string{"PRIVATE KEY", "RSA PRIVATE KEY", "OPENSSH PRIVATE KEY", "ENCRYPTED PRIVATE KEY", "PGP PRIVATE KEY BLOCK"} {
		key := pem.EncodeToMemory(&pem.Block{Type: label, Headers: map[string]string{"Proc-Type": "4,ENCRYPTED"}, Bytes: make([]byte, 2400)})
		for _, content := range [][]byte{key, strconv.AppendQuote(nil, string(key)), base64.StdEncoding.AppendEncode(nil, key)} {
			require.ErrorIs(t, checkContent(scanner, content), ErrSecret, label)
			require.NoError(t, checkContent(scanner.AllowSecrets(), content), label)
		}
	}
	require.NoError(t, checkContent(scanner, []byte(`_START = b"-----BEGIN OPENSSH PRIVATE KEY-----"`)))
	require.NoError(t, checkContent(scanner, base64.StdEncoding.AppendEncode(nil, own["operator/authority.crt"])))
}

func TestCheckNameRefusesOnlyCredentialFiles(t *testing.T) {
	scanner, _ := createScannedFleet(t)
	for _, path := range []string{".env", "job/.env.production", "/home/ci/.aws/credentials", "keys/Client.P12", ".cache/huggingface/token"} {
		require.ErrorIs(t, scanner.CheckName(path), ErrSecret, path)
		require.NoError(t, scanner.AllowSecrets().CheckName(path), path)
	}
	for _, path := range []string{".env.example", ".env/bin/python", "conda.env", "id_rsa.pub", "token", "tokens.txt", "config.json", "credentials"} {
		require.NoError(t, scanner.CheckName(path), path)
	}
}

func FuzzScanner(f *testing.F) {
	scanner, _ := createScannedFleet(f)
	_, foreign := createScannedFleet(f)
	f.Add(foreign["node/identity.pem"], uint16(700))
	f.Add([]byte(derKeyPrefix), uint16(3))
	f.Fuzz(func(t *testing.T, file []byte, offset uint16) {
		start := min(int(offset), len(file))
		require.NoError(t, scanner.AllowSecrets().CheckRead(bytes.NewReader(file), int64(start), file[start:]))
	})
}

func BenchmarkScanner(b *testing.B) {
	scanner, _ := createScannedFleet(b)
	random := make([]byte, 1<<20)
	_, _ = rand.NewChaCha8([32]byte{}).Read(random)
	digits := slices.Clone(random)
	for index := range digits {
		digits[index] = '0' + digits[index]%10
	}
	// A quarter of the words of such token IDs have no byte above ASCII.
	tokens := make([]byte, len(random))
	for index := 0; index < len(tokens); index += wordSize {
		copy(tokens[index:], random[index:][:2])
	}
	for name, data := range map[string][]byte{"random": random, "digits": digits, "tokens": tokens} {
		b.Run(name, func(b *testing.B) {
			b.SetBytes(int64(len(data)))
			for b.Loop() {
				require.NoError(b, scanner.CheckRead(bytes.NewReader(data), 0, data))
			}
		})
	}
}
