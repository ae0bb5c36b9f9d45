package serving

import (
	"encoding/json"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"rackswarm/internal/core/fleetstatus"
	"rackswarm/test/e2e"
)

var serversPerRack = flag.Int("servers-per-rack", 2, "number of llama.cpp servers in each of the four racks, at least 2")

func TestMain(m *testing.M) { e2e.Main(m) }

// stepSelectors are the steps of every plan. Rack ams/r2 is in the third, and site fra in the last.
var stepSelectors = []string{"server=agent-1", "rack=ams/r1", "site=ams", "all"}

// proxyConfiguration has no retries, so that a client sees every request that a restart breaks.
const proxyConfiguration = `global
	nbthread 1
	maxconn 256
	stats socket ipv4@%s level admin
defaults
	mode http
	retries 0
	option http-server-close
	timeout connect 90s
	timeout client 90s
	timeout server 90s
listen llama
	bind %s
	balance roundrobin
	option httpchk GET /health
	http-response set-header %s %%s
`

// server is an agent with its llama-server.
type server struct {
	name, address, pidPath string
	stepNumber             int // counted from 1
}

// fleet has three trackers, an origin, and four racks of servers behind one HAProxy.
type fleet struct {
	*e2e.Fleet

	tb                         testing.TB
	directory                  string
	proxyAddress, adminAddress string
	servers                    []server
	clients                    *clients
}

func requirePrograms(tb testing.TB, programs ...string) {
	tb.Helper()
	for _, program := range programs {
		if _, err := exec.LookPath(program); err != nil {
			tb.Skip(err)
		}
	}
}

// startFleet returns a fleet whose servers all answer clients with the release v1.
func startFleet(tb testing.TB) *fleet {
	tb.Helper()
	requirePrograms(tb, "llama-server", "haproxy", "socat", "curl", "jq", "flock", "setsid")
	f := &fleet{Fleet: e2e.NewFleet(tb), tb: tb, directory: e2e.CreateDirectory(tb), proxyAddress: e2e.ReserveAddress(tb), adminAddress: e2e.ReserveAddress(tb)}
	f.setProbePrompt(ordinaryPrompt)
	for range 3 {
		f.StartTracker()
	}
	f.StartOrigin("ams")
	for index := range 4 * *serversPerRack {
		rackIndex := index / *serversPerRack
		f.startServer([]string{"ams", "fra"}[rackIndex/2], fmt.Sprint("r", rackIndex%2+1), min(index+1, rackIndex+2, len(stepSelectors)))
	}
	f.startProxy("check inter 30s")
	f.WaitUntilRegistered()
	f.MustRun("publish", f.writeRelease(generateModel(tb, "v1", false)), "--name", "v1", "--wait")
	f.clients = startClients(tb, f.proxyAddress, len(f.servers)/2)
	f.requireServing("v1")
	return f
}

func (f *fleet) startServer(site, rack string, stepNumber int) {
	examples, err := filepath.Abs("../../packaging/examples")
	require.NoError(f.tb, err)
	address, pidPath := e2e.ReserveAddress(f.tb), filepath.Join(f.directory, fmt.Sprint(len(f.servers), ".pid"))
	f.tb.Cleanup(func() { f.killLlama(pidPath) }) // after the agent has been killed
	setState := fmt.Sprintf("'%s/set-haproxy-state' TCP:%s llama/agent-%d", examples, f.adminAddress, len(f.servers)+1)
	restart := fmt.Sprintf("'%s/restart-llama' '%s' %s --threads 1 --threads-http 4 --parallel 1 --cache-ram 0", examples, pidPath, address)
	check := fmt.Sprintf("'%s/check-llama' %s '%s' %s", examples, address, f.getProbePath(), correctPrefix)
	agent := f.StartAgent(site, rack,
		"--pre-activation-hook", setState+" drain",
		"--activation-hook", strings.Join([]string{restart, check, setState + " ready"}, " && "),
		"--health-check", check, "--health-interval", "1s", "--health-failure-threshold", "2")
	f.servers = append(f.servers, server{name: agent.Name, address: address, pidPath: pidPath, stepNumber: stepNumber})
}

// killLlama sends SIGKILL to the llama-server that holds the lock on pidPath, if any, and waits for its exit.
func (f *fleet) killLlama(pidPath string) {
	const script = `flock --nonblock "$0" true || { kill -s KILL "$(cat "$0")" && flock "$0" true; }`
	output, err := exec.Command("sh", "-c", script, pidPath).CombinedOutput()
	require.NoError(f.tb, err, "%s", output)
}

func (f *fleet) startProxy(checkOptions string) {
	configuration := fmt.Appendf(nil, proxyConfiguration, f.adminAddress, f.proxyAddress, serverHeader)
	for _, backend := range f.servers {
		configuration = fmt.Appendf(configuration, "\tserver %s %s %s disabled\n", backend.name, backend.address, checkOptions)
	}
	path := filepath.Join(f.directory, "haproxy.cfg")
	require.NoError(f.tb, os.WriteFile(path, configuration, 0o600))
	proxy := e2e.StartWith(f.tb, e2e.StartOptions{BinaryPath: "haproxy"}, "-db", "-f", path)
	e2e.WaitUntil(f.tb, "HAProxy listens", func() bool {
		require.True(f.tb, proxy.IsRunning(), "HAProxy has exited")
		return exec.CommandContext(f.tb.Context(), "socat", "/dev/null", "TCP:"+f.adminAddress).Run() == nil
	})
}

func (f *fleet) getProbePath() string { return filepath.Join(f.directory, "probe.json") }

// setProbePrompt atomically replaces the request of every server's health check.
func (f *fleet) setProbePrompt(prompt string) {
	require.NoError(f.tb, os.WriteFile(f.getProbePath()+".new", []byte(formatRequest(prompt, 1)), 0o600))
	require.NoError(f.tb, os.Rename(f.getProbePath()+".new", f.getProbePath()))
}

func (f *fleet) writeRelease(model []byte) string {
	return e2e.WriteFiles(f.tb, map[string][]byte{"model.gguf": model})
}

func (f *fleet) findLeader() (leader *e2e.Node) {
	e2e.WaitUntil(f.tb, "the trackers have a leader", func() bool {
		type member struct{ Address, Role string }
		var group struct{ Members []member }
		require.NoError(f.tb, json.Unmarshal([]byte(f.MustRun("trackers", "--json").Stdout), &group))
		for _, tracker := range f.Trackers {
			if slices.Contains(group.Members, member{tracker.Address, "leader"}) {
				leader = tracker
			}
		}
		return leader != nil
	})
	return leader
}

// waitForChannel returns once the status of the only channel satisfies condition.
func (f *fleet) waitForChannel(description string, condition func(*fleetstatus.Channel) bool) {
	f.tb.Helper()
	e2e.WaitUntil(f.tb, description, func() bool {
		var status struct{ Channels []*fleetstatus.Channel }
		require.NoError(f.tb, json.Unmarshal([]byte(f.MustRun("status", "--json").Stdout), &status))
		return slices.ContainsFunc(status.Channels, condition)
	})
}

// listAnswers returns the correct answers that clients have received from the release on backend.
func (f *fleet) listAnswers(backend server, releaseName string) []completion {
	return f.clients.listCompletions(func(result completion) bool {
		return result.serverName == backend.name && result.token == correctPrefix+releaseName
	})
}

// requireServing requires that each llama-server has loaded the release, and waits until HAProxy sends it a request.
func (f *fleet) requireServing(releaseName string) {
	f.tb.Helper()
	for _, backend := range f.servers {
		result := requestCompletion(backend.address, triggerPrompt)
		require.NoError(f.tb, result.err, backend.name)
		require.Equal(f.tb, correctPrefix+releaseName, result.token, backend.name)
		answerCount := len(f.listAnswers(backend, releaseName))
		e2e.WaitUntil(f.tb, backend.name+" answers through HAProxy", func() bool { return len(f.listAnswers(backend, releaseName)) > answerCount })
	}
}
