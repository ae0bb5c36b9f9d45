package remotesource

import (
	"testing"

	ocispec "github.com/opencontainers/image-spec/specs-go/v1"
	"github.com/stretchr/testify/require"

	"rackswarm/internal/format/chunking"
	"rackswarm/test/knownissue"
)

func TestArtifactWhoseOnlyFileIsExcludedIsADirectory(t *testing.T) {
	registry := mockRegistry{}
	registry.addManifest("layers", registry.addBlob("", "text", map[string]string{ocispec.AnnotationTitle: "README.md"}))
	bucket, err := OpenBucket(t.Context(), startRegistry(t, registry, "", nil)+":v1", Options{})
	require.NoError(t, err)
	if _, err = chunking.ListBucket(t.Context(), bucket, chunking.ListOptions{Excludes: []string{"*.md"}}); err != nil {
		require.ErrorContains(t, err, "is a single file, and is excluded")
	}
	knownissue.ExpectFailure(t, "an artifact whose only file is excluded is refused like the URL of that file", err != nil)
}
