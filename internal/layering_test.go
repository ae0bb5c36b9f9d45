package internal

import (
	"go/build"
	"io/fs"
	"os"
	"path"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

const importPrefix = "rackswarm/internal/"

// layers lists the packages from the top down. A package imports only lower
// layers and its own subpackages. An unlisted subpackage counts as its parent.
var layers = [][]string{
	{"simulator"},
	{"cli", "e2e", "lab"},
	{"agent", "demo", "operator"},
	{"tracker", "trackerclient", "upload", "activation", "exchange"},
	{"dashboard", "membership"},
	{"swarm", "storage", "fleetstatus", "tracker/trackerpb"},
	{"record", "transport", "monitoring", "chunking"},
	{"credentials", "manifest", "codec", "synthetic"},
	{"topology", "durable", "wakeup", "parallel", "timerslack", "terminal"},
}

// testPackages must not be linked into the rackswarm binary.
var testPackages = []string{"e2e", "lab", "simulator"}

// findComponent returns the entry of layers that covers a package, and its layer.
func findComponent(t *testing.T, packagePath string) (component string, layerIndex int) {
	t.Helper()
	for component = packagePath; component != "."; component = path.Dir(component) {
		if index := slices.IndexFunc(layers, func(layer []string) bool { return slices.Contains(layer, component) }); index >= 0 {
			return component, index
		}
	}
	t.Fatalf("package %s is in no layer; add it to layers", packagePath)
	return "", 0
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
	require.Contains(t, imports, "cli")
	return imports
}

func TestPackagesImportOnlyLowerLayers(t *testing.T) {
	for importer, imports := range listImports(t) {
		importerComponent, importerLayer := findComponent(t, importer)
		for _, importPath := range imports {
			imported, isInternal := strings.CutPrefix(importPath, importPrefix)
			if !isInternal {
				continue
			}
			component, layer := findComponent(t, imported)
			if component != importerComponent && layer <= importerLayer {
				t.Errorf("%s imports %s, which is not in a lower layer", importer, imported)
			}
			if slices.Contains(testPackages, component) && !slices.Contains(testPackages, importerComponent) {
				t.Errorf("%s imports %s, which must stay out of the rackswarm binary", importer, imported)
			}
		}
	}
}

// The simulator can run the scheduler only while it performs no I/O.
func TestSwarmImportsNoIOPackage(t *testing.T) {
	imports := listImports(t)["swarm"]
	require.NotEmpty(t, imports)
	for _, forbidden := range []string{"net", "net/http", "os", "syscall", "crypto/rand"} {
		require.NotContains(t, imports, forbidden)
	}
}
