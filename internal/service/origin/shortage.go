package origin

import (
	"errors"
	"fmt"
	"slices"
	"strings"

	"rackswarm/internal/core/piecestore"
	"rackswarm/internal/format/manifest"
	"rackswarm/internal/format/record"
	"rackswarm/internal/service/upload"
)

// maxNamedReleaseCount limits the deletions that one refusal proposes.
const maxNamedReleaseCount = 16

// explainShortage turns a *piecestore.RetainedSpaceError into an *upload.RefusedError that says what to delete. It returns any other err.
func (o *Origin) explainShortage(err error) error {
	shortage, isShortage := errors.AsType[*piecestore.RetainedSpaceError](err)
	if !isShortage {
		return err
	}
	digests := shortage.ManifestDigests[:min(len(shortage.ManifestDigests), maxNamedReleaseCount)]
	var commands []string
	for _, digest := range digests {
		for _, holding := range o.listRetainedCopies(digest) {
			command := "rackswarm releases delete " + holding.name
			if holding.channel != record.DefaultChannel {
				command += " --channel " + holding.channel
			}
			if command = "`" + command + "`"; !slices.Contains(commands, command) {
				commands = append(commands, command)
			}
		}
	}
	message := fmt.Sprintf("%v; add space to the origin, or end the retention of rollback releases with at least %s, or with publish --allow-eviction", err, strings.Join(commands, " and "))
	return &upload.RefusedError{Message: message, DeletionDigests: digests, SpareBytes: shortage.SpareBytes}
}

type releaseName struct{ channel, name string }

// listRetainedCopies returns the name of the release with manifestDigest in each channel that retains it.
func (o *Origin) listRetainedCopies(manifestDigest manifest.Digest) (names []releaseName) {
	for _, holding := range o.plan.Load().ListRetained() {
		isNamed := slices.ContainsFunc(names, func(other releaseName) bool { return other.channel == holding.Channel })
		if holding.ManifestDigest == manifestDigest && !isNamed {
			names = append(names, releaseName{holding.Channel, holding.Name})
		}
	}
	return names
}
