package operator

import (
	"bytes"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"rackswarm/internal/core/fleetstatus"
	"rackswarm/internal/format/record"
	"rackswarm/internal/support/terminal"
)

func TestRolloutCompletion(t *testing.T) {
	type servers = []fleetstatus.Node
	older, current := record.Position{Sequence: 1}, record.Position{Sequence: 2}
	done := fleetstatus.Node{Name: "done", State: fleetstatus.StateActive, ActivePosition: current}
	for name, test := range map[string]struct {
		rollout  Rollout
		servers  servers
		expected bool
	}{
		"no server":                     {},
		"all active":                    {servers: servers{done}, expected: true},
		"earlier activation of name":    {servers: servers{done, {State: fleetstatus.StateActive, ActiveRelease: "v2", ActivePosition: older}}},
		"unreachable before switch":     {servers: servers{done, {State: fleetstatus.StateUnreachable}}},
		"unreachable after switch":      {servers: servers{{State: fleetstatus.StateUnreachable, ActivePosition: current}}, expected: true},
		"hook running":                  {servers: servers{{ActivePosition: current, HookState: fleetstatus.HookRunning}}},
		"hook failed":                   {servers: servers{{ActivePosition: current, HookState: fleetstatus.HookFailed}}},
		"canary of a later release":     {servers: servers{{ActivePosition: record.Position{Sequence: 3}}}, expected: true},
		"skipped for an unknown record": {servers: servers{{ActivePosition: record.Position{Sequence: 4}}}},
		"only staged":                   {servers: servers{{State: fleetstatus.StateStaged, RecordPosition: current}}},
		"staged":                        {Rollout{IsStaged: true}, servers{done, {State: fleetstatus.StateStaged, RecordPosition: current}}, true},
		"staged an earlier release":     {Rollout{IsStaged: true}, servers{{State: fleetstatus.StateStaged, RecordPosition: older}}, false},
		"unselected server is absent":   {Rollout{selectors: []record.Selector{{Server: "done"}}}, servers{done, {Name: "other"}}, true},
	} {
		t.Run(name, func(t *testing.T) {
			test.rollout.Release, test.rollout.position = record.Release{Name: "v2", Position: current}, record.Position{Sequence: 3}
			require.Equal(t, test.expected, test.rollout.measureProgress(&fleetstatus.Fleet{Servers: test.servers}).isComplete())
		})
	}
}

func TestDescribeServersListsReasonsFirstAsPlainText(t *testing.T) {
	actual := describeServers([]*fleetstatus.Node{
		{Name: "a", State: fleetstatus.StateDownloading, VerifiedBytes: 1, TotalBytes: 4},
		{Name: "b", State: fleetstatus.StateIdle},
		{Name: "c\x1b[2J", State: fleetstatus.StateFailed, Reason: "disk full"},
	}, 2)
	require.Equal(t, `c\x1b[2J (failed: disk full), a (downloading, 25%), and 1 more`, actual)
}

func TestProgressIsPlainWhenPipedAndRedrawnOnTerminal(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		showProgress := func(isTerminal bool, duration time.Duration) string {
			var output bytes.Buffer
			stop := (&progressPrinter{writer: &output, isTerminal: isTerminal}).showStatus(func() string { return "Hashing" })
			time.Sleep(duration + time.Millisecond)
			stop()
			return output.String()
		}
		require.Equal(t, "Hashing\nHashing\n", showProgress(false, 2*plainLineInterval))
		require.Equal(t, terminal.FormatLine("Hashing")+terminal.FormatLine(""), showProgress(true, terminalRedrawInterval))
	})
}
