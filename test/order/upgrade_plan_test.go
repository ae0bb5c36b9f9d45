package order

import (
	"flag"
	"fmt"
	"os"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"rackswarm/test/e2e"
)

var _ = flag.String("fifth-version", "", "absolute `PATH` of a binary that writes version 5 records, for the tests that run it")

var eventIDPattern = regexp.MustCompile(`"id": "[^"]+"`)

func TestPlanCordonAndAuditLogOutlastTheUpgrade(t *testing.T) {
	t.Parallel()
	for name, isFailing := range map[string]bool{"plan succeeds": false, "plan rolls back": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			u := newRollingUpgrade(t, "fifth-version", layout{siteCount: 3, trackerCount: 3, originCount: 1, agentsPerSite: 1})
			canary, second, cordoned := u.agents[0], u.agents[1], u.agents[2]
			for _, agent := range u.agents {
				hook := fmt.Sprintf(hookFormat, u.getPath(agent.name+".hooks.default"), u.getPath(fmt.Sprint("lock-", agent.site)), u.getPath("gate"))
				if agent == second && isFailing {
					hook += ` && [ "$1" != slow ]`
				}
				agent.args = append(agent.args, "--activation-hook", hook)
			}
			u.startWithFirstRelease()
			u.runCommand(0, "cordon", cordoned.name).RequireSuccess(t)
			args := u.listPublishArgs("slow", "--step", "server="+canary.name, "--bake", "1s", "--on-failure", "rollback", "--wait=false")
			u.runCommand(0, slices.Replace(args, 0, 1, "deploy")...).RequireSuccess(t)
			u.waitForSlowHooks([][]*node{{canary}})
			var earlierEvents string
			e2e.WaitUntil(t, "the audit log has the plan", func() bool {
				earlierEvents = u.runCommand(0, "events", "--json").RequireSuccess(t).Stdout
				return strings.Contains(earlierEvents, `"slow"`)
			})
			require.Regexp(t, eventIDPattern, earlierEvents)

			u.upgradeNodes(slices.Concat(u.trackers, u.origins, u.agents[1:])...)
			u.binary = u.newBinary
			require.NoError(t, os.WriteFile(u.getPath("gate"), nil, 0o600))
			expectedHooks := []string{"v1", "slow"}
			if isFailing {
				expectedHooks = append(expectedHooks, "v1")
				e2e.WaitUntil(t, "the plan has rolled back", func() bool {
					return slices.Equal(expectedHooks, canary.listHookRuns("default")) && slices.Equal(expectedHooks, second.listHookRuns("default"))
				})
			} else {
				u.runCommand(0, "deploy", "--name", "slow").RequireSuccess(t)
			}
			assert.Equal(t, expectedHooks, canary.listHookRuns("default"))
			assert.Equal(t, expectedHooks, second.listHookRuns("default"))
			assert.Equal(t, "v1", cordoned.readActive())

			events := u.runCommand(0, "events", "--json").RequireSuccess(t).Stdout
			assert.Subset(t, eventIDPattern.FindAllString(events, -1), eventIDPattern.FindAllString(earlierEvents, -1))
			assert.NotContains(t, events, `"gap"`)
		})
	}
}
