package internal

import (
	"go/build"
	"io/fs"
	"os"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

const modulePrefix = "rackswarm/"

// layers lists the directories of internal from the top down. A package
// imports only from its own layer and from lower ones.
var layers = []string{"command", "service", "core", "format", "support"}

// findLayerIndex returns the index in layers of a path that is relative to internal.
func findLayerIndex(t *testing.T, packagePath string) int {
	t.Helper()
	layer, _, _ := strings.Cut(packagePath, "/")
	require.Contains(t, layers, layer, "package %s is in no layer", packagePath)
	return slices.Index(layers, layer)
}

// listImports maps each package to the imports of its non-test files.
func listImports(t *testing.T) map[string][]string {
	t.Helper()
	imports := map[string][]string{}
	require.NoError(t, fs.WalkDir(os.DirFS("."), ".", func(directory string, entry fs.DirEntry, err error) error {
		if err != nil || !entry.IsDir() || directory == "." {
			return err
		}
		if entry.Name() == "testdata" {
			return fs.SkipDir
		}
		parsed, err := build.ImportDir(directory, 0)
		if len(parsed.GoFiles) == 0 {
			return nil
		}
		imports[directory] = parsed.Imports
		return err
	}))
	require.Contains(t, imports, "command/cli")
	return imports
}

func TestPackagesImportNoHigherLayer(t *testing.T) {
	for importer, imports := range listImports(t) {
		for _, importPath := range imports {
			if !strings.HasPrefix(importPath, modulePrefix) {
				continue
			}
			imported, isInternal := strings.CutPrefix(importPath, modulePrefix+"internal/")
			if !isInternal {
				t.Errorf("%s imports %s, which must stay out of the rackswarm binary", importer, importPath)
			} else if findLayerIndex(t, imported) < findLayerIndex(t, importer) {
				t.Errorf("%s imports %s, which is in a higher layer", importer, imported)
			}
		}
	}
}

// The simulator can run the scheduler only while it performs no I/O.
func TestSwarmImportsNoIOPackage(t *testing.T) {
	imports := listImports(t)["core/swarm"]
	require.NotEmpty(t, imports)
	for _, forbidden := range []string{"net", "net/http", "os", "syscall", "crypto/rand"} {
		require.NotContains(t, imports, forbidden)
	}
}
