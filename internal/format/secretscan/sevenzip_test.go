package secretscan

import (
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// runSevenZip returns an archive whose second member holds content.
func runSevenZip(t *testing.T, flags string, content []byte) []byte {
	t.Helper()
	command := exec.CommandContext(t.Context(), "7zz", slices.Concat([]string{"a"}, strings.Fields(flags), []string{"archive.out", "a", "b"})...)
	if command.Err != nil {
		t.Skip(command.Err)
	}
	command.Dir = t.TempDir()
	require.NoError(t, os.WriteFile(filepath.Join(command.Dir, "a"), generateRandomBytes(2*maxConfigurationSize), 0o600))
	require.NoError(t, os.WriteFile(filepath.Join(command.Dir, "b"), append(make([]byte, 1000), content...), 0o600))
	output, err := command.CombinedOutput()
	require.NoError(t, err, "%s", output)
	archive, err := os.ReadFile(filepath.Join(command.Dir, "archive.out"))
	require.NoError(t, err)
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
