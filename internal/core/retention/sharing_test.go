package retention

import (
	"testing"

	"github.com/stretchr/testify/require"

	"rackswarm/internal/format/manifest"
)

func TestFilesBesideOrBelowAnONNXGraphAreNotLinkable(t *testing.T) {
	release := &manifest.Manifest{Files: []manifest.File{{Path: "export/data/weights"}, {Path: "export/model.ONNX"}, {Path: "exported/weights"}, {Path: "weights"}}}
	require.Equal(t, []bool{false, false, true, true}, FindLinkableFiles(release))
	release.Files[3].Path = "model.ort"
	require.NotContains(t, FindLinkableFiles(release), true)
}
