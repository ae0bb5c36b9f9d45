package record

import (
	"strings"

	"rackswarm/internal/format/manifest"
)

// digestSuffixLength is the number of hexadecimal digits that tell two releases with one name apart.
const digestSuffixLength = 8

// QualifyName returns NAME~DIGEST, with as much of name as MaxNameLength allows.
func QualifyName(name string, digest manifest.Digest) string {
	name = name[:min(len(name), MaxNameLength-1-digestSuffixLength)]
	return strings.ToValidUTF8(name, "") + "~" + digest.String()[:digestSuffixLength]
}
