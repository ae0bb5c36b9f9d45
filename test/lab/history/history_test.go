package history

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func publish(release string, start, end int64, outcome Outcome, awaited ...string) Publication {
	return Publication{Release: release, Start: time.Unix(start, 0), End: time.Unix(end, 0), Outcome: outcome, Awaited: awaited}
}

// activate returns activations of releases, one per second from start.
func activate(start int64, releases ...string) []Activation {
	var activations []Activation
	for index, release := range releases {
		activations = append(activations, Activation{Release: release, Time: time.Unix(start+int64(index), 0)})
	}
	return activations
}

func TestCheckFindsExactlyTheBrokenPromises(t *testing.T) {
	v1, v2 := publish("v1", 0, 1, OutcomeCommitted), publish("v2", 2, 5, OutcomeCommitted)
	concurrent := publish("v3", 3, 4, OutcomeUnknown)
	rollback := publish("v1", 20, 21, OutcomeCommitted)
	type servers = map[string][]Activation
	tests := map[string]struct {
		publications []Publication
		activations  servers
		expected     []string
	}{
		"in order, with a skip and a repeat": {
			[]Publication{v1, v2}, servers{"a": activate(10, "v1", "v2", "v2"), "b": activate(10, "v2")}, nil,
		},
		"backwards": {
			[]Publication{v1, v2}, servers{"a": activate(10, "v2", "v1")},
			[]string{"a activated v1 after v2, against the order of publication"},
		},
		"rollback": {[]Publication{v1, v2, rollback}, servers{"a": activate(18, "v1", "v2", "v1")}, nil},
		"backwards before the rollback": {
			[]Publication{v1, v2, rollback}, servers{"a": activate(10, "v2", "v1")},
			[]string{"a activated v1 after v2, against the order of publication"},
		},
		"rollback undone": {
			[]Publication{v1, v2, rollback}, servers{"a": activate(30, "v2", "v1", "v2")},
			[]string{"a activated v2 after v1, against the order of publication"},
		},
		"concurrent, one order": {
			[]Publication{v2, concurrent}, servers{"a": activate(10, "v3", "v2"), "b": activate(10, "v3", "v2")}, nil,
		},
		"concurrent, two orders": {
			[]Publication{v2, concurrent}, servers{"a": activate(10, "v3", "v2"), "b": activate(10, "v2", "v3")},
			[]string{"b activated v3 after v2, against the order of publication"},
		},
		"refused": {
			[]Publication{publish("v1", 0, 1, OutcomeRefused)}, servers{"a": activate(10, "v1")},
			[]string{"a activated v1, which no command had published"},
		},
		"early --wait": {
			[]Publication{publish("v1", 0, 10, OutcomeCommitted, "a", "b")}, servers{"a": activate(9, "v1"), "b": activate(11, "v1")},
			[]string{"--wait for v1 succeeded before b activated it"},
		},
	}
	for name, test := range tests {
		t.Run(name, func(t *testing.T) {
			require.Equal(t, test.expected, History{Publications: test.publications, Activations: test.activations}.Check())
		})
	}
}

func TestListNewestReleasesOmitsSupersededAndRefusedPublications(t *testing.T) {
	recorded := History{Publications: []Publication{
		publish("v1", 0, 1, OutcomeCommitted), publish("v2", 2, 5, OutcomeCommitted),
		publish("v3", 3, 4, OutcomeUnknown), publish("v4", 6, 7, OutcomeRefused),
	}}
	require.Equal(t, []string{"v2", "v3"}, recorded.ListNewestReleases())
}
