package agent

import (
	"errors"
	"testing"

	"github.com/stretchr/testify/require"

	"rackswarm/internal/core/fleetstatus"
	"rackswarm/internal/format/manifest"
	"rackswarm/internal/format/record"
	"rackswarm/internal/service/activation"
)

// newStatus returns the status of a server that has activated release.
func newStatus(release *record.Release, hookState fleetstatus.HookState) activation.Status {
	return activation.Status{
		Name: release.Name, ManifestDigest: release.ManifestDigest, LinkedDigest: release.ManifestDigest, Position: release.Position, HookState: hookState,
	}
}

func newRollback(name string, sequence uint64) *record.Release {
	release := newRelease(name, sequence)
	release.IsRollback = true
	return release
}

func TestSelectAction(t *testing.T) {
	older, active, newer, rollback := newRelease("v1", 1), newRelease("v2", 2), newRelease("v3", 3), newRollback("v1", 4)
	type change = func(*switchFacts)
	setTarget := func(release *record.Release) change { return func(f *switchFacts) { f.target = release } }
	setHook := func(state fleetstatus.HookState) change { return func(f *switchFacts) { f.status.HookState = state } }
	setLink := func(digest manifest.Digest) change { return func(f *switchFacts) { f.status.LinkedDigest = digest } }
	pause := func(f *switchFacts) { f.limits.IsPaused = true }
	halt := func(f *switchFacts) { f.isTargetHalted = true }
	unseal := func(f *switchFacts) { f.isTargetSealed = false }
	restart := func(f *switchFacts) { f.isCaughtUp = false }
	timeOut := func(f *switchFacts) { f.hasCatchUpTimedOut = true }
	crashHook := func(f *switchFacts) { f.status.HookState, f.status.HasHookCrashed = fleetstatus.HookPending, true }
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

		"failed hook is not repeated":            {[]change{setTarget(active), setHook(fleetstatus.HookFailed)}, actionNone},
		"interrupted hook":                       {[]change{setTarget(active), interruptHook}, actionRepeatHook},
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

		"lost symlink":                          {[]change{setTarget(active), removeLink}, actionRestore},
		"lost symlink of a damaged release":     {[]change{setTarget(active), removeLink, func(f *switchFacts) { f.isActiveSealed = false }}, actionNone},
		"lost symlink before catching up":       {[]change{setTarget(active), removeLink, restart, timeOut, interruptHook}, actionNone},
		"lost symlink during a download":        {[]change{unseal, removeLink}, actionNone},
		"lost symlink during a pause":           {[]change{pause, removeLink}, actionRestore},
		"lost symlink during a halt":            {[]change{halt, removeLink}, actionRestore},
		"redirected symlink":                    {[]change{setTarget(active), setLink(older.ManifestDigest)}, actionRestore},
		"symlink newer than a restored history": {[]change{pause, setLink(newer.ManifestDigest)}, actionNone},
	} {
		t.Run(name, func(t *testing.T) {
			facts := switchFacts{status: newStatus(active, fleetstatus.HookSucceeded), target: newer, isTargetSealed: true, isActiveSealed: true, isCaughtUp: true}
			for _, apply := range test.changes {
				apply(&facts)
			}
			require.Equal(t, test.expected, facts.selectAction())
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
			status.HookError = errors.New("exit status 1")
			require.Equal(t, test.expected, explainActivation(status, test.wait, test.target, record.Limits{IsPaused: test.isPaused}))
		})
	}
}
