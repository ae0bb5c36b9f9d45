//go:build !race

package simulator

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"
)

// Seeds are added until each limit has requiredLead more results on one side than on the other, up to maxSeedCount.
const requiredLead, maxSeedCount = 2, 7

// A result is one metric of a run, which should be below limit.
type result struct {
	metric        string
	actual, limit float64
}

// measureMedians returns the median of each result of measure over several seeds. After a fault, any change of
// timing can select another outcome, so one seed says little. measure itself requires what must hold for every seed.
func measureMedians(t *testing.T, measure func(seed uint64) []result) []result {
	t.Helper()
	medians := measure(*firstSeed)
	samples, leads := make([][]float64, len(medians)), make([]int, len(medians))
	for results, seedCount := medians, uint64(1); ; seedCount++ {
		for index, r := range results {
			if samples[index] = append(samples[index], r.actual); r.actual < r.limit {
				leads[index]++
			} else {
				leads[index]--
			}
		}
		if seedCount == maxSeedCount || !slices.ContainsFunc(leads, func(lead int) bool { return max(lead, -lead) < requiredLead }) {
			break
		}
		results = measure(*firstSeed + seedCount)
	}
	for index, values := range samples {
		t.Logf("%s by seed: %.3f; limit %.3g", medians[index].metric, values, medians[index].limit)
		slices.Sort(values)
		medians[index].actual = values[len(values)/2]
	}
	return medians
}

// requireMedians fails if the median of a result reaches its limit.
func requireMedians(t *testing.T, measure func(seed uint64) []result) {
	t.Helper()
	assertResults(t, measureMedians(t, measure))
}

func assertResults(t *testing.T, results []result) {
	t.Helper()
	for _, r := range results {
		assert.Less(t, r.actual, r.limit, r.metric)
	}
}

// expectMissedMedian is requireMedians for a known issue. The first result exceeds target, and its limit keeps the issue from growing unnoticed.
func expectMissedMedian(t *testing.T, target float64, measure func(seed uint64) []result) {
	t.Helper()
	medians := measureMedians(t, func(seed uint64) []result {
		results := measure(seed)
		return append(results, result{results[0].metric, results[0].actual, target})
	})
	assertResults(t, medians[1:len(medians)-1])
	expectMissedTarget(t, medians[0].metric, medians[0].actual, target, medians[0].limit)
}

// listResults returns the metrics of CheckTarget, the path bounds of all servers first.
func (e Extremes) listResults() []result {
	return []result{
		{"path bounds", max(e.PathBounds.Value, e.LatePathBounds.Value), maxPathBounds},
		{"copies on a site link", e.SiteLinkCopies.Value, maxLinkCopies},
		{"copies into a rack", e.UplinkInCopies.Value, maxLinkCopies},
		{"cores of a node", e.NodeCores.Value, maxNodeCores},
	}
}
