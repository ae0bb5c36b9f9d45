package operator

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"rackswarm/internal/format/chunking"
	"rackswarm/internal/format/record"
	"rackswarm/internal/service/remotesource"
)

func TestAttemptWithVariantsIsEqualOnlyIfItsUnreadVariantsAreUnchanged(t *testing.T) {
	directory, names := t.TempDir(), []string{"a", "b"}
	writeVariant := func(name, content string) {
		require.NoError(t, os.MkdirAll(filepath.Join(directory, name), 0o700))
		require.NoError(t, os.WriteFile(filepath.Join(directory, name, "model.txt"), []byte(content), 0o600))
	}
	// describeFirstVariant returns the upload of an attempt that has yet to read its second variant.
	describeFirstVariant := func(deletedPaths ...string) record.Release {
		listing, err := listSource(t.Context(), directory, remotesource.Options{}, chunking.ListOptions{})
		require.NoError(t, err)
		parent := &publisher{request: PublishRequest{DeletedPaths: deletedPaths}}
		for _, name := range names {
			variant := &publisher{parent: parent, variantName: "gpu=" + name}
			variant.listing, err = listing.SelectVariant(name, names)
			require.NoError(t, err)
			parent.variants = append(parent.variants, variant)
		}
		parent.variantsVersionHash = parent.hashVariantVersions()
		return parent.variants[0].describeUpload(t.Context(), record.Release{Name: "v1", Variant: "gpu=a", IsDraft: true})
	}
	writeVariant("a", "a")
	writeVariant("b", "b")
	first := describeFirstVariant()
	isEqual := func(repetition record.Release) bool {
		isEqual, _ := compareFiles(&first, repetition)
		return isEqual
	}
	require.True(t, isEqual(describeFirstVariant()))
	require.False(t, isEqual(describeFirstVariant("config.json")))
	writeVariant("b", "changed")
	require.False(t, isEqual(describeFirstVariant()))
}
