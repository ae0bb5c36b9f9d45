package order

import (
	"fmt"
	"os"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"rackswarm/test/e2e"
)

// slotHookFormat takes the path of the hook's log, the path prefix of the other files, and the rack's limit. Each hook holds one of that many
// locks, or creates the file "overflow". It fails for "bad". For "slow", it waits until the file "gate" exists, and then takes a second.
const slotHookFormat = `echo "$1" >> '%[1]s'
for slot in $(seq %[3]d) none; do exec 9> '%[2]s'lock-$slot && flock --nonblock 9 && break; done
[ $slot != none ] || touch '%[2]s'overflow
case $1 in bad) false ;; slow) until [ -e '%[2]s'gate ]; do sleep 0.1 9>&-; done; sleep 1 9>&- ;; esac`

// startRackWithSlots returns a fleet of the fourth version with one rack of four servers, of which slotCount may run their hooks at once.
func startRackWithSlots(t *testing.T, slotCount int) *rollingUpgrade {
	t.Helper()
	u := newRollingUpgrade(t, "fourth-version", layout{siteCount: 1, trackerCount: 3, originCount: 1, agentsPerSite: 4})
	u.startWithSlotHooks(slotCount)
	return u
}

func (u *rollingUpgrade) startWithSlotHooks(slotCount int) {
	for _, agent := range u.agents {
		hook := fmt.Sprintf(slotHookFormat, u.getPath(agent.name+".hooks.default"), u.getPath("hook-"), slotCount)
		agent.args = append(agent.args, "--activation-hook", hook, "--max-reload-percent", fmt.Sprint(25*slotCount))
	}
	u.startWithFirstRelease()
}

func TestRackWithBothVersionsKeepsItsLimit(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		slotCount                           int
		interruptsHook, upgradesAgentsFirst bool
	}{
		"one slot":                       {slotCount: 1},
		"two slots":                      {slotCount: 2},
		"agents first":                   {slotCount: 1, upgradesAgentsFirst: true},
		"interrupted hook":               {slotCount: 1, interruptsHook: true},
		"interrupted hook, agents first": {slotCount: 1, interruptsHook: true, upgradesAgentsFirst: true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			u := startRackWithSlots(t, test.slotCount)
			u.publish(0, "slow").RequireSuccess(t)
			running := u.waitForSlowHooks([][]*node{u.agents})[0]
			upgraded := slices.DeleteFunc(slices.Clone(u.agents), func(agent *node) bool { return agent == running })[:2]
			if test.interruptsHook {
				upgraded[0] = running
			}
			nodes := slices.Concat(u.trackers, u.origins, upgraded)
			if test.upgradesAgentsFirst {
				nodes = slices.Concat(upgraded, u.origins, u.trackers)
			}
			u.upgradeNodes(nodes...)
			u.binary = u.newBinary
			u.waitForMembers(u.trackers...)
			require.NoError(t, os.WriteFile(u.getPath("hook-gate"), nil, 0o600))
			u.waitForStatus("active: activated on 4 of 4 servers")
			assert.NoFileExists(t, u.getPath("hook-overflow"), "more than %d hooks have run at once", test.slotCount)
		})
	}
}

// waitForStoredHalt requires that each of agents, which are not upgraded, runs the release called activeName until it has stored a halt.
func (u *rollingUpgrade) waitForStoredHalt(activeName string, agents ...*node) {
	e2e.WaitUntil(u.tb, "the old agents have stored the halt", func() bool {
		isStored := true
		for _, agent := range agents {
			attempts, _ := os.ReadFile(u.getPath(agent.name, "state", "attempts.pb"))
			isStored = isStored && strings.Contains(string(attempts), "tracker-halt/")
			require.Equal(u.tb, activeName, agent.readActive(), agent.name)
		}
		return isStored && !slices.ContainsFunc(agents, func(agent *node) bool { return u.getServers()[agent.name].State != "staged" })
	})
}

func TestOldAgentLearnsAHaltFromUpgradedTrackers(t *testing.T) {
	t.Parallel()
	runForEachGroupSize(t, 2, func(t *testing.T, u *rollingUpgrade) {
		t.Helper()
		protected := u.agents[4:] // Their rack has no failure, so only the trackers halt it.
		killNodes(protected...)
		u.publishReleaseThatFailsInTwoRacks()
		u.upgradeNodes(slices.Concat(u.trackers, u.origins)...)
		startNodes(protected...)
		u.binary = u.newBinary
		u.waitForStoredHalt("v2", protected...)
		u.upgradeNodes(u.agents...)
		u.runCommand(0, "rollback", "v1", "--wait").RequireSuccess(t)
		for _, agent := range protected {
			assert.Equal(t, []string{"v1", "v2", "v1"}, agent.listHookRuns("default"), agent.name)
		}
	})
}

// The controller halts a rack whose only slot belongs to a silent server. For an old agent, that is one failure too few.
func TestCrashOfAnUpgradedServerHaltsItsOldRackPeers(t *testing.T) {
	t.Parallel()
	u := startRackWithSlots(t, 1)
	upgraded, old := u.agents[:2], u.agents[2:]
	u.upgradeNodes(upgraded...) // They occupy the slot, and get no grant from the old trackers.
	u.publish(0, "slow").RequireSuccess(t)
	u.upgradeNodes(slices.Concat(u.trackers, u.origins)...)
	u.binary = u.newBinary
	crashed := u.waitForSlowHooks([][]*node{u.agents})[0]
	require.True(t, slices.Contains(upgraded, crashed), "%s has taken an occupied slot", crashed.name)
	killNodes(old...)
	crashed.Kill()
	u.waitForStatus("while servers are silent")
	upgraded[1-slices.Index(upgraded, crashed)].Stop()
	u.binary = getOldBinary(t, "fourth-version")
	startNodes(old...)
	u.binary = u.newBinary
	u.waitForStoredHalt("v1", old...)
}
