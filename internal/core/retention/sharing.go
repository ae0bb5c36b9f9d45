package retention

import (
	"path"
	"strings"
	"time"

	"rackswarm/internal/format/manifest"
)

// MaxVerificationAge is how long a verification can substitute for a reread. It bounds the
// exposure to bit rot, which changes no timestamp.
const MaxVerificationAge = 24 * time.Hour

// SharingThreshold is how many stored bytes a release must reuse to share them with an earlier one,
// instead of copying and rereading them. Zero disables sharing. See journal/shared-files.md.
type SharingThreshold int64

// IsEnabled reports whether any release may share data.
func (t SharingThreshold) IsEnabled() bool { return t > 0 }

// AllowsSharing reports whether sizeBytes has reached t.
func (t SharingThreshold) AllowsSharing(sizeBytes int64) bool {
	return t.IsEnabled() && sizeBytes >= int64(t)
}

// FindLinkableFiles returns, by file index, whether the file may have several hard links. The ONNX loader
// refuses such a file as external data, which can be any file in or below the directory of a graph.
func FindLinkableFiles(release *manifest.Manifest) []bool {
	hasGraph := map[string]bool{}
	for _, file := range release.Files {
		if lowercase := strings.ToLower(file.Path); strings.Contains(lowercase, "onnx") || path.Ext(lowercase) == ".ort" {
			hasGraph[path.Dir(file.Path)] = true
		}
	}
	isLinkable := make([]bool, len(release.Files))
	for index, file := range release.Files {
		directory := path.Dir(file.Path)
		for !hasGraph[directory] && directory != path.Dir(directory) {
			directory = path.Dir(directory)
		}
		isLinkable[index] = !hasGraph[directory]
	}
	return isLinkable
}
