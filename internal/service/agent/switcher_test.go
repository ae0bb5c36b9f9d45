package agent

import (
	"log/slog"
	"testing"

	"github.com/stretchr/testify/require"

	"rackswarm/internal/core/fleetstatus"
	"rackswarm/internal/format/manifest"
	"rackswarm/internal/format/record"
	"rackswarm/internal/format/topology"
	"rackswarm/internal/service/activation"
	"rackswarm/test/knownissue"
)

// newStatus returns the status of a server that has activated release.
func newStatus(release *record.Release, hookState fleetstatus.HookState) activation.Status {
	return activation.Status{
		Name: release.Name, ManifestDigest: release.ManifestDigest, ReleaseID: release.GetID(), LinkedDigest: release.GetID(),
		Position: release.Position, HookState: hookState,
	}
}

func newRollback(name string, sequence uint64) *record.Release {
	release := newRelease(name, sequence)
	release.IsRollback = true
	return release
}

func TestSelectAction(t *testing.T) {
	older, active, newer, rollback := newRelease("v1", 1), newRelease("v2", 2), newRelease("v3", 3), newRollback("v1", 4)
	type change = func(*activationInputs)
	setTarget := func(release *record.Release) change { return func(f *activationInputs) { f.target = release } }
	setHook := func(state fleetstatus.HookState) change {
		return func(f *activationInputs) { f.status.HookState = state }
	}
	setLink := func(digest manifest.Digest) change {
		return func(f *activationInputs) { f.status.LinkedDigest = digest }
	}
	pause := func(f *activationInputs) { f.limits.IsPaused = true }
	halt := func(f *activationInputs) { f.isTargetHalted = true }
	unseal := func(f *activationInputs) { f.isTargetSealed = false }
	damage := func(f *activationInputs) { f.isActiveSealed = false }
	restart := func(f *activationInputs) { f.isCaughtUp = false }
	timeOut := func(f *activationInputs) { f.hasCatchUpTimedOut = true }
	crashHook := func(f *activationInputs) { f.status.HookState, f.status.HasHookCrashed = fleetstatus.HookPending, true }
	cordon := func(f *activationInputs) { f.isCordoned, f.isBlockedByCordon = true, true }
	queueRepairHook := func(f *activationInputs) {
		f.status.HookState, f.status.IsRepairHookPending = fleetstatus.HookPending, true
	}
	needRevert := func(f *activationInputs) { f.status.NeedsRevert, f.isLastGoodSealed = true, true }
	restoreBackup := func(f *activationInputs) { f.status.IsFromBackup, f.hasPendingFromBeforeCatchUp = true, true }
	publishAfterCatchUp := func(f *activationInputs) { f.hasEverCaughtUp, f.hasPendingFromBeforeCatchUp = true, false }
	interruptHook, removeLink := setHook(fleetstatus.HookPending), setLink(manifest.Digest{})

	// Each case starts from a server that runs v2, has caught up, and has sealed v3, its target.
	for name, test := range map[string]struct {
		changes  []change
		expected switchAction
	}{
		"newer release":                           {nil, actionActivate},
		"newer release replaces a running hook":   {[]change{setHook(fleetstatus.HookRunning)}, actionActivate},
		"incomplete release":                      {[]change{unseal}, actionNone},
		"not caught up":                           {[]change{restart, timeOut}, actionNone},
		"no release":                              {[]change{setTarget(nil)}, actionNone},
		"active release":                          {[]change{setTarget(active)}, actionNone},
		"canary is ahead of its target":           {[]change{setTarget(older)}, actionNone},
		"pause":                                   {[]change{pause}, actionNone},
		"rollback during a pause":                 {[]change{pause, setTarget(rollback)}, actionActivate},
		"halted server waits in its reload group": {[]change{halt}, actionActivate},

		"cordon":                         {[]change{cordon}, actionNone},
		"revert":                         {[]change{setTarget(active), needRevert}, actionRevert},
		"revert while the fix downloads": {[]change{unseal, needRevert}, actionRevert},
		"revert while the fix is halted": {[]change{halt, needRevert}, actionRevert},
		"revert of a cordoned server":    {[]change{cordon, needRevert}, actionRevert},
		"no revert before catching up":   {[]change{setTarget(active), needRevert, restart, timeOut}, actionNone},
		"complete fix replaces a revert": {[]change{needRevert}, actionActivate},

		"failed hook is not repeated":            {[]change{setTarget(active), setHook(fleetstatus.HookFailed)}, actionNone},
		"interrupted hook":                       {[]change{setTarget(active), interruptHook}, actionRepeatHook},
		"interrupted hook during a repair":       {[]change{setTarget(active), interruptHook, damage}, actionNone},
		"interrupted hook during a download":     {[]change{unseal, interruptHook}, actionRepeatHook},
		"interrupted hook during a pause":        {[]change{pause, interruptHook}, actionRepeatHook},
		"interrupted hook during a halt":         {[]change{halt, interruptHook}, actionRepeatHook},
		"running hook during a halt":             {[]change{halt, setHook(fleetstatus.HookRunning)}, actionNone},
		"interrupted hook before catching up":    {[]change{restart, interruptHook}, actionNone},
		"interrupted hook on an isolated server": {[]change{restart, timeOut, interruptHook}, actionRepeatHook},
		"interrupted hook that was rolled back":  {[]change{setTarget(rollback), unseal, interruptHook}, actionNone},
		"crashed hook":                           {[]change{setTarget(active), crashHook}, actionRepeatHook},
		"crashed hook during a pause":            {[]change{setTarget(active), pause, crashHook}, actionNone},
		"crashed hook during a download":         {[]change{unseal, crashHook}, actionNone},

		"repair hook":                      {[]change{setTarget(active), queueRepairHook}, actionRepeatHook},
		"repair hook of a cordoned server": {[]change{setTarget(active), queueRepairHook, cordon}, actionNone},

		"restored hook":                       {[]change{restoreBackup, setTarget(active), interruptHook}, actionRepeatHook},
		"restored hook during a download":     {[]change{restoreBackup, unseal, interruptHook}, actionNone},
		"restored hook during a halt":         {[]change{restoreBackup, halt, interruptHook}, actionActivate},
		"restored hook on an isolated server": {[]change{restoreBackup, setTarget(active), restart, timeOut, interruptHook}, actionNone},
		"restored revert during a pause":      {[]change{restoreBackup, pause, needRevert}, actionNone},
		"release that follows the restore":    {[]change{restoreBackup, publishAfterCatchUp, restart, timeOut, interruptHook}, actionRepeatHook},

		"lost symlink":                          {[]change{setTarget(active), removeLink}, actionRestore},
		"lost symlink of a damaged release":     {[]change{setTarget(active), removeLink, func(f *activationInputs) { f.isActiveSealed = false }}, actionNone},
		"lost symlink before catching up":       {[]change{setTarget(active), removeLink, restart, timeOut, interruptHook}, actionNone},
		"lost symlink during a download":        {[]change{unseal, removeLink}, actionNone},
		"the same with a complete history":      {[]change{unseal, removeLink, func(f *activationInputs) { f.isHistoryComplete = true }}, actionRestore},
		"lost symlink during a pause":           {[]change{pause, removeLink}, actionRestore},
		"lost symlink during a halt":            {[]change{halt, removeLink}, actionRestore},
		"redirected symlink":                    {[]change{setTarget(active), setLink(older.ManifestDigest)}, actionRestore},
		"symlink newer than a restored history": {[]change{pause, setLink(newer.ManifestDigest)}, actionNone},
	} {
		t.Run(name, func(t *testing.T) {
			inputs := activationInputs{status: newStatus(active, fleetstatus.HookSucceeded), target: newer, isTargetSealed: true, isActiveSealed: true, isCaughtUp: true}
			for _, apply := range test.changes {
				apply(&inputs)
			}
			require.Equal(t, test.expected, inputs.selectAction())
		})
	}
}

func TestExplainActivation(t *testing.T) {
	active, newer := newRelease("v2", 2), newRelease("v3", 3)
	for name, test := range map[string]struct {
		hookState fleetstatus.HookState
		wait      activation.Wait
		target    *record.Release
		isPaused  bool
		expected  string
	}{
		"active":                  {target: active, hookState: fleetstatus.HookSucceeded},
		"active during a pause":   {target: active, isPaused: true},
		"rollback during a pause": {target: newRollback("v1", 3), isPaused: true},
		"paused":                  {target: newer, isPaused: true, expected: reasonPaused},
		"waiting":                 {target: newer, hookState: fleetstatus.HookFailed, wait: activation.Wait{Reason: "waiting for a"}, expected: "waiting for a"},
		"failed":                  {target: active, hookState: fleetstatus.HookFailed, expected: `activation hook failed for release "v2": exit status 1`},
		"running":                 {target: newer, isPaused: true, hookState: fleetstatus.HookRunning, expected: "activation hook is running"},
		"pending":                 {hookState: fleetstatus.HookPending, expected: "activation hook has not run yet"},
	} {
		t.Run(name, func(t *testing.T) {
			status := newStatus(active, test.hookState)
			status.Failure = activation.Failure{ReleaseName: active.Name, Cause: "exit status 1"}
			require.Equal(t, test.expected, activationInputs{status: status, target: test.target, limits: record.Limits{IsPaused: test.isPaused}}.explainState(test.wait))
		})
	}
}

func TestOnlyAnEarlierReleaseIsAnOutdatedLink(t *testing.T) {
	older, active, newer := newRelease("v1", 1), newRelease("v2", 2), newRelease("v3", 4)
	channel, status := record.Channel{Active: newer, Recent: []record.Release{*newer, *active, *older}}, newStatus(active, fleetstatus.HookSucceeded)
	for linked, expected := range map[*record.Release]bool{older: true, newer: false, newRelease("unknown", 9): false} {
		status.LinkedDigest = linked.GetID()
		require.Equal(t, expected, isLinkOutdated(channel, status), linked.Name)
	}
	status.LinkedDigest, channel.ReplacedRollback = older.GetID(), newRollback("v1", 3)
	require.False(t, isLinkOutdated(channel, status), "the history may lack that rollback")
}

type mockRepairedRelease struct{ isCleared bool }

func (*mockRepairedRelease) GetOldDamageCount() int64 { return 1 }

func (m *mockRepairedRelease) ClearOldDamage() { m.isCleared = true }

func TestCordonDefersTheHookAfterARepair(t *testing.T) {
	activator, err := activation.Open(activation.Config{StateDirectory: t.TempDir(), Channel: record.DefaultChannel, RetainedCount: 1, Logger: slog.New(slog.DiscardHandler)})
	require.NoError(t, err)
	s, release := &switcher{self: topology.Member{Name: "a"}, activator: activator}, &mockRepairedRelease{}
	s.reloadAfterRepair(record.State{CordonedNames: []string{"a"}}, activator.GetStatus(), release)
	require.Zero(t, s.reloadedDamageCount)
	require.False(t, release.isCleared)
	s.reloadAfterRepair(record.State{}, activator.GetStatus(), release)
	require.EqualValues(t, 1, s.reloadedDamageCount)
}

func TestRunningHookDefersTheHookAfterARepair(t *testing.T) {
	activator, err := activation.Open(activation.Config{StateDirectory: t.TempDir(), Channel: record.DefaultChannel, RetainedCount: 1, Logger: slog.New(slog.DiscardHandler)})
	require.NoError(t, err)
	s, release := &switcher{activator: activator}, &mockRepairedRelease{}
	s.reloadAfterRepair(record.State{}, activation.Status{HookState: fleetstatus.HookRunning}, release)
	require.Zero(t, s.reloadedDamageCount)
	s.reloadAfterRepair(record.State{}, activation.Status{HookState: fleetstatus.HookSucceeded}, release)
	require.EqualValues(t, 1, s.reloadedDamageCount)
	require.False(t, release.isCleared)
}

func TestRunningServerTakesNoEarlierCanaryRelease(t *testing.T) {
	active, canary := newRelease("v2", 2), record.EarlierCanary{Release: *newRelease("v3", 3), Selectors: []record.Selector{{Server: "a"}}}
	state := record.State{Channels: map[string]record.Channel{record.DefaultChannel: {Active: active, EarlierCanaries: []record.EarlierCanary{canary}}}}
	s, status := &switcher{channel: record.DefaultChannel, self: topology.Member{Name: "a"}}, newStatus(newRelease("v1", 1), fleetstatus.HookSucceeded)
	s.caughtUpPosition.Store(&active.Position)
	require.Equal(t, "v2", s.selectRelease(state, status).Name)
	s.caughtUpPosition.Store(&canary.Release.Position)
	require.Equal(t, "v3", s.selectRelease(state, status).Name, "an earlier process may have activated it")
}

func TestOnlyAnEarlierVersionOmitsCanaries(t *testing.T) {
	active, unstaged, staged := newRelease("v1", 1), newRelease("v2", 2), newRelease("v3", 3)
	channel := record.Channel{Active: active, Staged: staged, Recent: []record.Release{*staged, *unstaged, *active}}
	require.True(t, mayOmitCanaries(channel, active.Position))
	channel.Recent[1].IsSearched = true
	require.False(t, mayOmitCanaries(channel, active.Position))
}

func TestReasonExplainsARevertThatAwaitsARollback(t *testing.T) {
	status := activation.Status{HookState: fleetstatus.HookFailed, NeedsRevert: true, RevertPosition: record.Position{Sequence: 1}}
	require.Contains(t, activationInputs{status: status}.explainState(activation.Wait{}), "the revert waits for")
}

func TestReleaseStaysWithdrawnAfterTheRecallOfLaterCanaries(t *testing.T) {
	withdrawn := newRelease("v2", 2)
	channel := record.Channel{Active: newRelease("v5", 6), ReplacedRollback: newRollback("v3", 5), PastRollouts: []record.PastRollout{
		{Release: *newRollback("v1", 3), IsGood: true}, {Release: *withdrawn}, {Release: *newRelease("v1", 1)},
	}}
	s := &switcher{channel: record.DefaultChannel}
	require.True(t, s.isWithdrawn(record.State{Channels: map[string]record.Channel{s.channel: channel}}, newStatus(withdrawn, fleetstatus.HookPending)))
}

func TestRestoredActivationIsNotConfirmedAfterARestart(t *testing.T) {
	disk, active := newLedgerDisk(t), newRelease("v1", 1)
	ledger, err := openLedger(disk.directory, disk.credentials.Node)
	require.NoError(t, err)
	s, status := &switcher{channel: record.DefaultChannel, ledger: ledger, activator: &activation.Activator{}}, newStatus(active, fleetstatus.HookSucceeded)
	state := record.State{Channels: map[string]record.Channel{s.channel: {Active: active}}}
	status.IsFromBackup = true
	s.confirmHistory(state, status)
	require.Equal(t, &activation.Activator{}, s.activator, "ConfirmLoaded was called")
	status.IsFromBackup = false
	s.confirmHistory(state, status)
	require.NotEqual(t, &activation.Activator{}, s.activator, "ConfirmLoaded was not called")
}

func TestRestoredServerFollowsARollbackThatItMissed(t *testing.T) {
	withdrawn, rollback, active := newRelease("v2", 2), newRollback("v1", 3), newRelease("v3", 4)
	s := &switcher{channel: record.DefaultChannel, self: topology.Member{Name: "a"}, activator: &activation.Activator{}, completePosition: &active.Position}
	state := record.State{CordonedNames: []string{"a"}, Channels: map[string]record.Channel{s.channel: {
		Active: active, ReplacedRollback: rollback, PastRollouts: []record.PastRollout{{Release: *withdrawn}, {Release: *newRelease("v1", 1)}},
	}}}
	status := newStatus(withdrawn, fleetstatus.HookSucceeded)
	require.Equal(t, rollback, s.findFallback(state, status, active))
	status.IsFromBackup = true
	knownissue.ExpectFailure(t, "a restored server cannot tell a missed rollback from one that it has passed", s.findFallback(state, status, active) == nil)
}
