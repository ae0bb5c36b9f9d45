package replica

import (
	"fmt"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"rackswarm/internal/format/manifest"
	"rackswarm/internal/format/record"
)

func TestRetentionCountsTheVariantsOfAReleaseOnce(t *testing.T) {
	const retainedCount, releaseCount = 5, 50
	var list releaseList
	for sequence := range uint64(releaseCount) {
		var contents []record.Release
		for index := range record.MaxVariantCount {
			contents = append(contents, record.Release{Variant: fmt.Sprintf("gpu=%d", index), ManifestDigest: manifest.Digest{1, byte(sequence), byte(index)}})
		}
		release := &record.Release{Name: strconv.FormatUint(sequence, 10), Position: record.Position{Sequence: sequence + 1}}
		list = list.addChannel("llm", record.Channel{Active: new(release.WithVariants(contents))}, retainedCount, time.Now())
	}
	require.Len(t, list.listNewest("llm", retainedCount), retainedCount*record.MaxVariantCount)
	require.Len(t, list, (retainedCount+maxExpiredCount)*record.MaxVariantCount)
}
