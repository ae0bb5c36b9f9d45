package secretscan

import (
	"bytes"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"testing"

	"github.com/bodgit/sevenzip"
	"github.com/stretchr/testify/require"
)

// runSevenZip returns an archive whose second member holds content.
func runSevenZip(tb testing.TB, flags string, content []byte) []byte {
	tb.Helper()
	command := exec.CommandContext(tb.Context(), "7zz", slices.Concat([]string{"a"}, strings.Fields(flags), []string{"archive.out", "a", "b"})...)
	if command.Err != nil {
		tb.Skip(command.Err)
	}
	command.Dir = tb.TempDir()
	require.NoError(tb, os.WriteFile(filepath.Join(command.Dir, "a"), generateRandomBytes(2*maxConfigurationSize), 0o600))
	require.NoError(tb, os.WriteFile(filepath.Join(command.Dir, "b"), append(make([]byte, 1000), content...), 0o600))
	output, err := command.CombinedOutput()
	require.NoError(tb, err, "%s", output)
	archive, err := os.ReadFile(filepath.Join(command.Dir, "archive.out"))
	require.NoError(tb, err)
	return archive
}

func TestFleetKeyIsFoundInALaterStreamOfAnAllowedSevenZipArchive(t *testing.T) {
	scanner, own := createScannedFleet(t)
	for _, flags := range []string{"-ms=on", "-ms=off", "-ms=off -m0=LZMA", "-m0=PPMd", "-m0=BZip2", "-m0=Deflate", "-mf=BCJ2", "-mf=Delta:4"} {
		t.Run(flags, func(t *testing.T) {
			for content, expected := range map[string]error{string(own["operator/authority.key"]): ErrFleetKey, "weights": nil} {
				archive := runSevenZip(t, flags, []byte(content))
				require.ErrorIs(t, checkEncodedContent(scanner.AllowSecrets(), archive), expected)
				require.ErrorIs(t, checkEncodedContent(scanner.AllowSecrets(), compressContent(t, newGzipWriter, archive)), expected)
			}
		})
	}
}

func TestAllowedArchiveWithoutADecoderIsRefused(t *testing.T) {
	scanner, own := createScannedFleet(t)
	squashFS := slices.Concat([]byte("hsqs"), make([]byte, 24), []byte{4, 0, 0, 0}, generateRandomBytes(1000))
	require.ErrorIs(t, checkEncodedContent(scanner.AllowSecrets(), squashFS), ErrUnsearchable)
	for _, flags := range []string{"-m0=Deflate64", "-tzip -mm=Deflate64", "-tzip -mm=PPMd", "-tzip -mm=LZMA"} {
		archive := runSevenZip(t, flags, own["operator/authority.key"])
		require.ErrorIs(t, checkEncodedContent(scanner.AllowSecrets(), archive), ErrUnsearchable, flags)
	}
	archive := runSevenZip(t, "-ms=off", own["operator/authority.key"])
	require.ErrorIs(t, checkEncodedContent(scanner.AllowSecrets(), archive[:len(archive)-10]), ErrUnsearchable)
}

func TestEncryptedSevenZipArchiveCanBeAllowed(t *testing.T) {
	scanner, _ := createScannedFleet(t)
	for _, flags := range []string{"-ppassword", "-ppassword -mhe=on"} {
		archive := runSevenZip(t, flags, []byte("weights"))
		require.ErrorIs(t, checkEncodedContent(scanner, archive), ErrSecret, flags)
		require.NoError(t, checkEncodedContent(scanner.AllowSecrets(), archive), flags)
	}
}

func TestDamagedPPMdStreamIsRefusedWithoutAPanic(t *testing.T) {
	const streamOffset = 32
	scanner, _ := createScannedFleet(t)
	archive := runSevenZip(t, "-m0=PPMd", []byte("weights"))
	var panicCount int
	for offset := streamOffset + 1; offset < len(archive)/2; offset += 4001 {
		damaged := slices.Clone(archive)
		damaged[offset]++
		if err := checkEncodedContent(scanner.AllowSecrets(), damaged); causesDecoderPanic(t, damaged) {
			require.ErrorContains(t, err, "its 7-Zip data cannot be searched")
			panicCount++
		}
	}
	require.Positive(t, panicCount, "no input makes the decoder panic")
}

// causesDecoderPanic reads every member of content without a Scanner, which reports only its first error.
func causesDecoderPanic(t *testing.T, content []byte) (hasPanicked bool) {
	t.Helper()
	archive, err := sevenzip.NewReader(bytes.NewReader(content), int64(len(content)))
	require.NoError(t, err)
	defer func() { _, hasPanicked = recover().(runtime.Error) }()
	for _, member := range archive.File {
		if decoder, err := member.Open(); err == nil {
			_, _ = io.Copy(io.Discard, decoder)
			decoder.Close()
		}
	}
	return false
}

func FuzzSevenZipArchive(f *testing.F) {
	scanner, _ := createScannedFleet(f)
	for _, flags := range []string{"-mhc=off -ms=off", "-m0=PPMd", "-mhc=off -mf=BCJ2"} {
		f.Add(runSevenZip(f, flags, []byte("weights")))
	}
	f.Fuzz(func(t *testing.T, archive []byte) {
		require.NotErrorIs(t, checkEncodedContent(scanner.AllowSecrets(), archive), ErrFleetKey)
	})
}
