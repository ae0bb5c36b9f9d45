package operator

import (
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"rackswarm/internal/core/fleetstatus"
	"rackswarm/internal/core/fleetstatus/fleetstatustest"
	"rackswarm/internal/format/record"
	"rackswarm/internal/service/delta"
)

func TestSelectBases(t *testing.T) {
	// The releases are ordered closest first. "unrelated" gives no gain.
	names := []string{"other-channel", "staged", "checkpoint", "active", "previous", "oldest", "unrelated"}
	releases := map[string]*record.Release{}
	var recent []record.Release
	for index, name := range names {
		releases[name] = fleetstatustest.NewRelease(name, uint64(len(names)-index))
		recent = append(recent, *releases[name])
	}
	releases["active"].Delta = record.NewDelta(record.DeltaBase{BaseDigest: releases["previous"].ManifestDigest, MapSize: 1})
	for name, test := range map[string]struct {
		// serverCounts maps the releases that a server holds to the number of such servers.
		serverCounts           map[string]int
		stagedName, parentName string
		isOnlyReused           bool
		expected               string
	}{
		"no reports":                   {expected: "active"},
		"finished rollout":             {serverCounts: map[string]int{"active previous unrelated": 20}, expected: "active"},
		"one server lags":              {serverCounts: map[string]int{"active previous": 19, "previous oldest": 1}, expected: "active previous"},
		"rollout has begun":            {serverCounts: map[string]int{"previous": 20}, expected: "active previous"},
		"most servers have nothing":    {serverCounts: map[string]int{"active": 5, "": 15}, expected: "active"},
		"staged, with fallback":        {serverCounts: map[string]int{"staged checkpoint active": 20}, stagedName: "staged", expected: "staged active"},
		"staged, only reused":          {serverCounts: map[string]int{"staged active": 20}, stagedName: "staged", isOnlyReused: true, expected: "active"},
		"unfinished chain":             {serverCounts: map[string]int{"checkpoint active": 20}, stagedName: "staged", expected: "staged checkpoint active"},
		"other channel":                {serverCounts: map[string]int{"other-channel active": 10, "active": 10}, expected: "other-channel active"},
		"other channel on few servers": {serverCounts: map[string]int{"other-channel active": 1, "active": 19}, expected: "active"},
		"fix without reports":          {parentName: "active", expected: "active previous"},
		"too many": {
			serverCounts: map[string]int{"staged": 9, "checkpoint": 1, "active": 4, "previous": 3, "oldest": 2},
			stagedName:   "staged", expected: "staged active previous oldest",
		},
	} {
		t.Run(name, func(t *testing.T) {
			var servers []*fleetstatus.NodeStatus
			for heldNames, count := range test.serverCounts {
				server := &fleetstatus.NodeStatus{HasReport: true}
				for heldName := range strings.FieldsSeq(heldNames) {
					server.Report.HeldDigests = append(server.Report.HeldDigests, releases[heldName].ManifestDigest)
				}
				servers = append(servers, slices.Repeat([]*fleetstatus.NodeStatus{server}, count)...)
			}
			selector := newBaseSelector(record.State{Channels: map[string]record.Channel{
				"other":               {Active: &recent[0], Recent: recent[:1]},
				record.DefaultChannel: {Active: releases["active"], Staged: releases[test.stagedName], Recent: recent[1:]},
			}}, record.DefaultChannel, releases[test.parentName], servers)
			var compared []*delta.Candidate
			for _, release := range recent {
				if slices.Contains(selector.listCandidates(), release.ManifestDigest) {
					compared = append(compared, &delta.Candidate{DeltaBase: record.DeltaBase{BaseDigest: release.ManifestDigest}, HasGain: release.Name != "unrelated", HasGainBeyondReuse: !test.isOnlyReused})
				}
			}
			var actual []string
			for _, base := range selector.selectBases(compared) {
				actual = append(actual, selector.formatName(base.BaseDigest))
			}
			require.Equal(t, strings.Fields(test.expected), actual)
		})
	}
}
