package serving

import (
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"rackswarm/internal/core/fleetstatus"
	"rackswarm/test/e2e"
)

const (
	goodBakeDuration = 3 * time.Second
	// defectiveBakeDuration is ten times the two health intervals after which a server is unhealthy.
	defectiveBakeDuration = 20 * time.Second
)

func TestGoodReleasePassesFourStepsWithoutAFailedRequest(t *testing.T) {
	f := startFleet(t)
	args := f.listDeployArgs(generateModel(t, "v2", false), goodBakeDuration)
	startTime := time.Now()
	command := f.StartCommand(args...)
	f.waitUntilStepAnswers(1)
	command.Kill()
	f.findLeader().Kill()
	f.waitUntilStepAnswers(len(stepSelectors))
	t.Logf("every server answers with v2 %s after the start of deploy", time.Since(startTime))
	f.MustRun(args...)

	f.requireServing("v2")
	f.requireNoFailedRequest()
	for _, backend := range f.servers {
		require.Equal(t, []string{"v1", "v2"}, f.listServedReleases(backend), backend.name)
		lastOldAnswer := slices.MaxFunc(f.listAnswers(backend, "v1"), compareStartTimes)
		for _, later := range f.servers {
			if later.stepNumber > backend.stepNumber {
				delay := f.listAnswers(later, "v2")[0].endTime.Sub(lastOldAnswer.startTime)
				assert.Greater(t, delay, goodBakeDuration, "time between the restarts of %s and %s", backend.name, later.name)
			}
		}
	}
}

func TestReleaseThatDegradesDuringTheBakeStopsAtItsStepAndRollsBack(t *testing.T) {
	const failedStepNumber = 2
	f := startFleet(t)
	args := f.listDeployArgs(generateModel(t, "v2", true), defectiveBakeDuration)
	command := f.StartCommand(args...)
	f.waitUntilStepAnswers(1)
	command.Kill()
	f.waitUntilStepAnswers(failedStepNumber)
	f.waitForChannel("the second step is baking", func(channel *fleetstatus.Channel) bool {
		return slices.ContainsFunc(channel.Rollouts, func(rollout *fleetstatus.Rollout) bool {
			return rollout.Plan != nil && rollout.Plan.StepNumber == failedStepNumber && rollout.Plan.IsBaking
		})
	})
	f.findLeader().Kill()
	f.setProbePrompt(triggerPrompt) // v1 answers it correctly
	failureTime := time.Now()
	for _, backend := range f.servers {
		e2e.WaitUntil(t, backend.name+" answers with v1", func() bool {
			served := f.listServedReleases(backend)
			return served[len(served)-1] == "v1"
		})
	}
	t.Logf("every server answers with v1 %s after the failure", time.Since(failureTime))
	f.waitForChannel("status names the release that was rolled back", func(channel *fleetstatus.Channel) bool {
		return channel.ActiveRelease == "v1" && channel.RolledBackRelease == "v2"
	})
	result := f.Run(args...)
	result.RequireFailure(t, 1, "step 2 of 4", "health check", `rolled back to release "v1"`)
	// Viewers read the cause that the trackers store, so only the agent's log has the output of the check.
	require.NotContains(t, result.Stderr, wrongPrefix+"v2")
	require.True(t, slices.ContainsFunc(f.Agents, func(agent *e2e.Node) bool { return strings.Contains(agent.ReadStderr(), wrongPrefix+"v2") }))

	f.requireServing("v1")
	f.requireNoFailedRequest()
	for _, backend := range f.servers {
		expected := []string{"v1"}
		if backend.stepNumber <= failedStepNumber {
			expected = []string{"v1", "v2", "v1"}
		}
		assert.Equal(t, expected, f.listServedReleases(backend), backend.name)
	}
}

func TestReleaseThatDoesNotLoadReachesNoClient(t *testing.T) {
	f := startFleet(t)
	modelWithoutTensors := encodeModel(t, nil, [][]any{{"general.architecture", typeString, "llama"}})
	f.Run(f.listDeployArgs(modelWithoutTensors, goodBakeDuration)...).RequireFailure(t, 1, "step 1 of 4", "llama-server has exited", `rolled back to release "v1"`)

	f.requireServing("v1")
	f.requireNoFailedRequest()
}

// listDeployArgs returns the command that deploys model as the release v2.
func (f *fleet) listDeployArgs(model []byte, bakeDuration time.Duration) []string {
	args := []string{"deploy", f.writeRelease(model), "--name", "v2", "--bake", bakeDuration.String(), "--on-failure", "rollback"}
	for _, selector := range stepSelectors {
		args = append(args, "--step", selector)
	}
	return args
}

// waitUntilStepAnswers returns once each server up to step stepNumber has answered a client with v2.
func (f *fleet) waitUntilStepAnswers(stepNumber int) {
	f.tb.Helper()
	for _, backend := range f.servers {
		e2e.WaitUntil(f.tb, backend.name+" has answered with v2", func() bool {
			return backend.stepNumber > stepNumber || len(f.listAnswers(backend, "v2")) > 0
		})
	}
}

func compareStartTimes(a, b completion) int { return a.startTime.Compare(b.startTime) }

// listServedReleases returns the releases with which backend has answered clients, in order and without consecutive repetitions.
func (f *fleet) listServedReleases(backend server) (names []string) {
	for _, result := range f.clients.listCompletions(func(result completion) bool { return result.serverName == backend.name && result.err == nil }) {
		names = append(names, strings.TrimPrefix(result.token, correctPrefix))
	}
	return slices.Compact(names)
}

func (f *fleet) requireNoFailedRequest() {
	f.tb.Helper()
	completions := f.clients.listCompletions(func(completion) bool { return true })
	failureCounts := map[string]int{}
	for _, result := range completions {
		if result.err != nil {
			failureCounts[result.err.Error()]++
		}
	}
	require.Empty(f.tb, failureCounts, "errors of %d requests", len(completions))
	f.tb.Logf("%d servers have answered %d requests without a failure", len(f.servers), len(completions))
}

func TestExampleEnablesAServerWithoutACheck(t *testing.T) {
	f := &fleet{tb: t, directory: e2e.CreateDirectory(t), proxyAddress: e2e.ReserveAddress(t), adminAddress: e2e.ReserveAddress(t)}
	requirePrograms(t, "haproxy", "socat")
	f.servers = []server{{name: "agent-1", address: e2e.ReserveAddress(t)}}
	f.startProxy("")
	for _, state := range []string{"ready", "drain", "ready"} {
		e2e.StartWith(t, e2e.StartOptions{BinaryPath: "../../packaging/examples/set-haproxy-state"}, "TCP:"+f.adminAddress, "llama/agent-1", state).Wait().RequireSuccess(t)
	}
}

func TestExampleRefusesTheAddressOfAnotherServer(t *testing.T) {
	requirePrograms(t, "curl", "flock", "setsid")
	other := httptest.NewServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) {}))
	defer other.Close()
	options := e2e.StartOptions{BinaryPath: "../../packaging/examples/restart-llama", Environment: []string{"RACKSWARM_RELEASE_PATH=" + t.TempDir()}}
	e2e.StartWith(t, options, filepath.Join(t.TempDir(), "pid"), other.Listener.Addr().String()).Wait().RequireFailure(t, 1, "has not started")
}

func TestExampleWaitsForTheSocketOfTheServerThatItHasStopped(t *testing.T) {
	requirePrograms(t, "curl", "flock", "setsid")
	directory := t.TempDir()
	pidPath := filepath.Join(directory, "pid")
	require.NoError(t, os.WriteFile(filepath.Join(directory, "llama-server"), []byte("#!/bin/sh\necho started\n"), 0o700))
	e2e.StartWith(t, e2e.StartOptions{BinaryPath: "/bin/sh"}, "-c", `exec 9>>"$0"; flock 9; echo $$ >&9; echo locked >&2; exec sleep 600`, pidPath).WaitForStderr("locked")
	// The socket outlasts the lock by one request.
	exiting := httptest.NewUnstartedServer(nil)
	exiting.Config.Handler = http.HandlerFunc(func(http.ResponseWriter, *http.Request) { exiting.Listener.Close() })
	exiting.Start()
	defer exiting.Close()
	options := e2e.StartOptions{BinaryPath: "../../packaging/examples/restart-llama", Environment: []string{"RACKSWARM_RELEASE_PATH=" + directory, "PATH=" + directory + ":" + os.Getenv("PATH")}}
	e2e.StartWith(t, options, pidPath, exiting.Listener.Addr().String()).Wait().RequireFailure(t, 1, "llama-server has exited: started")
}
