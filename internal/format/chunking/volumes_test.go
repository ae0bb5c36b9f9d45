package chunking

import (
	"context"
	"errors"
	"fmt"
	"io"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

var errMockKey = errors.New("the archive has a key")

// checkMockArchive takes content in brackets for an archive.
func checkMockArchive(_ context.Context, _ string, file *io.SectionReader) error {
	content, err := io.ReadAll(file)
	switch text := string(content); {
	case !strings.HasPrefix(text, "["):
	case strings.Contains(text, "key"):
		return errMockKey
	case !strings.HasSuffix(text, "]") || strings.Count(text, "[") > 1:
		return ErrIncomplete
	}
	return err
}

func TestSplitArchiveIsCheckedAsOneFile(t *testing.T) {
	options := ListOptions{CheckFile: checkMockArchive}
	for _, names := range [][3]string{
		{"m.tar.gz.aa", "m.tar.gz.ab", "m.tar.gz.ac"},
		{"m.zst.001", "m.zst.002", "m.zst.003"},
		{"m.tar.part00.gz", "m.tar.part01.gz", "m.tar.part02.gz"},
		{"m.tgz.a", "m.tgz.b", "m.tgz.c"},
		{"m.tgz.00.bin", "m.tgz.01.bin", "m.tgz.02.bin"},
		{"m.gguf.part1of3", "m.gguf.part2of3", "m.gguf.part3of3"},
		{"xaa.gz", "xab.gz", "xac.gz"},
	} {
		require.NoError(t, cutTree(t, map[string]string{names[0]: "[a", names[1]: "bc", names[2]: "]"}, options, CutOptions{}), names)
		for _, files := range []map[string]string{
			{names[0]: "[a", "other": "]"}, {names[0]: "[a", names[2]: "]"}, {names[0]: "[a", names[1]: "bc"}, {names[0]: "[ab", names[1]: "[c]"},
		} {
			require.ErrorIs(t, cutTree(t, files, options, CutOptions{}), ErrIncomplete, files)
		}
		for _, allowsIncomplete := range []bool{false, true} {
			files := map[string]string{names[0]: "[a", names[1]: "ke", names[2]: "y]"}
			require.ErrorIs(t, cutTree(t, files, ListOptions{CheckFile: checkMockArchive, AllowsIncomplete: allowsIncomplete}, CutOptions{}), errMockKey, names)
		}
	}
	require.ErrorIs(t, cutTree(t, map[string]string{"shard-00.tar.gz": "[a", "shard-01.tar.gz": "]"}, options, CutOptions{}), ErrIncomplete)
	require.NoError(t, cutTree(t, map[string]string{"a.gz": "[a"}, ListOptions{CheckFile: checkMockArchive, AllowsIncomplete: true}, CutOptions{}))
}

func TestVolumeCounterCarriesAndWidens(t *testing.T) {
	for name, formatCounter := range map[string]func(int) string{
		"letters":  func(index int) string { return fmt.Sprintf("%c%c", 'a'+index/26, 'a'+index%26) },
		"unpadded": func(index int) string { return fmt.Sprint("part", index+1) },
		"split -d": func(index int) string { return fmt.Sprintf("%02d", index+index/90*(9000-90)) },
	} {
		files := map[string]string{formatCounter(0): "[", formatCounter(101): "]"}
		for index := 1; index <= 100; index++ {
			files[formatCounter(index)] = "x"
		}
		require.NoError(t, cutTree(t, files, ListOptions{CheckFile: checkMockArchive}, CutOptions{}), name)
	}
}

func TestSplitModelNeedsEveryVolume(t *testing.T) {
	end := len(smallSafetensors)
	files := map[string]string{"m.safetensors.0": smallSafetensors[:end-2], "m.safetensors.1": smallSafetensors[end-2 : end-1]}
	require.ErrorIs(t, cutTree(t, files, ListOptions{}, CutOptions{}), ErrIncomplete)
	files["m.safetensors.2"] = smallSafetensors[end-1:]
	require.NoError(t, cutTree(t, files, ListOptions{}, CutOptions{}))
	separate := map[string]string{"shard-0": smallSafetensors[:end-2], "shard-1": smallSafetensors}
	require.ErrorIs(t, cutTree(t, separate, ListOptions{}, CutOptions{}), ErrIncomplete)
}
