package chunking

import (
	"os"
	"path/filepath"
	"testing"
	"testing/fstest"

	"github.com/stretchr/testify/require"
)

// listVariantSource lists a new directory, in which each file holds its own path.
func listVariantSource(t *testing.T, paths ...string) (directory string, listing *Listing) {
	t.Helper()
	directory, files := t.TempDir(), fstest.MapFS{}
	for _, path := range paths {
		files[path] = &fstest.MapFile{Data: []byte(path)}
	}
	require.NoError(t, os.CopyFS(directory, files))
	listing, err := ListDirectory(t.Context(), directory, ListOptions{})
	require.NoError(t, err)
	return directory, listing
}

func TestVariantOverlaysTheCommonFiles(t *testing.T) {
	directory, listing := listVariantSource(t, "config", "gpu/a/config", "gpu/a/lib/plugin", "gpu/ab", "gpu/b/engine", "lib/common")
	selected, err := listing.SelectVariant("gpu/a", []string{"gpu/a", "gpu/b"})
	require.NoError(t, err)
	actual := map[string]string{}
	for path, file := range selected.indexEntries() {
		content := make([]byte, file.version.size)
		require.NoError(t, selected.NewRangeReader(t.Context())(path, 0, content))
		actual[path] = string(content)
	}
	require.Equal(t, map[string]string{"config": "gpu/a/config", "lib/plugin": "gpu/a/lib/plugin", "gpu/ab": "gpu/ab", "lib/common": "lib/common"}, actual)

	_, err = selected.listUncertainFiles(t.Context())
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(filepath.Join(directory, "lib/common"), nil, 0o600))
	_, err = selected.listUncertainFiles(t.Context())
	require.ErrorIs(t, err, ErrSourceChanged)
}

func TestVariantRejectsAFileAtThePathOfACommonDirectory(t *testing.T) {
	_, listing := listVariantSource(t, "a/lib", "lib/common")
	_, err := listing.SelectVariant("a", []string{"a"})
	require.ErrorContains(t, err, `"lib" is a file`)
}

func TestUnfinishedCheckpointIsRefusedUnderAnotherName(t *testing.T) {
	const name = "2000.orbax-checkpoint-tmp-17"
	directory, listing := listVariantSource(t, "config", name+"/params")
	_, err := listing.SelectVariant(name, []string{name})
	require.ErrorIs(t, err, ErrIncomplete)
	for _, target := range []string{name, name + "/params"} {
		linked := t.TempDir()
		require.NoError(t, os.Symlink(directory+"/"+target, linked+"/checkpoint"))
		_, err = ListDirectory(t.Context(), linked, ListOptions{})
		require.ErrorIs(t, err, ErrIncomplete, target)
		_, err = ListDirectory(t.Context(), linked, ListOptions{AllowsIncomplete: true})
		require.NoError(t, err, target)
	}
}
