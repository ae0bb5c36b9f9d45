package kubernetes

import (
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"rackswarm/test/e2e"
)

const (
	packagingDirectory = "../../packaging"
	trackerAddresses   = "rackswarm-tracker-0.models.svc.cluster.local:7070,rackswarm-tracker-1.models.svc.cluster.local:7070,rackswarm-tracker-2.models.svc.cluster.local:7070"
)

// runHelm runs a subcommand on the release rackswarm, with the required values.
func (c *cluster) runHelm(subcommand string, args ...string) e2e.Result {
	// Listing the directories makes go test discard its cached result when one of their files changes.
	require.NoError(c.t, filepath.WalkDir(packagingDirectory, func(_ string, _ fs.DirEntry, err error) error { return err }))
	return c.startProgram(append([]string{
		"helm", subcommand, "rackswarm", packagingDirectory + "/helm/rackswarm", "--set=fleet=production,image.repository=localhost/rackswarm,image.tag=test",
	}, args...)...).Wait()
}

// publishModel returns the SHA-256 of model.bin once every agent has activated the release.
func (r *podRunner) publishModel(name string, seed byte) string {
	model := e2e.GenerateBytes(seed, 8<<20)
	r.writeFile("operator/"+name+"/model.bin", string(model), 0o644)
	r.runOperator("publish", name, "--name", name, "--wait")
	return fmt.Sprintf("%x", sha256.Sum256(model))
}

// waitForServers takes NAME SITE/RACK RELEASE for each server, in sorted order.
func (r *podRunner) waitForServers(expected ...string) {
	e2e.WaitUntil(r.t, fmt.Sprintf("status lists %q", expected), func() bool {
		var status e2e.Status
		require.NoError(r.t, json.Unmarshal([]byte(r.runOperator("status", "--json")), &status))
		var actual []string
		for _, server := range status.Servers {
			actual = append(actual, fmt.Sprintf("%s %s/%s %s", server.Name, server.Site, server.Rack, server.ActiveRelease))
		}
		slices.Sort(actual)
		return slices.Equal(expected, actual)
	})
}

func TestChartDeliversReleaseToExamplePod(t *testing.T) {
	if os.Geteuid() != 0 {
		t.Skip("needs root")
	}
	requirePrograms(t, "helm", "kubectl", "kube-apiserver", "kube-controller-manager", "etcd", "buildah", "busybox", "openssl", "ip", "nft", "nsenter", "unshare", "pgrep", "curl")
	r := newPodRunner(newCluster(t))
	r.startControlPlane()
	r.createNode("node-1", "ams", "r1")
	r.createNode("node-2", "ams", "r2")
	r.createNode("node-3", "fra", "")
	r.runOperator("init", "fleet")
	r.runProgram("kubectl", "create", "secret", "generic", "rackswarm-node", "--from-file", r.getPath("operator/fleet/node"))
	r.runProgram("kubectl", "create", "secret", "generic", "operator", "--from-literal=authority.key=dummy")
	r.runHelm("install", "--set=credentialsSecret=operator").RequireFailure(t, 1, "holds the operator directory")
	// The machine may have less free space than the chart reserves.
	const hookValue = "--set=agent.extraArgs={--reserve-space=1MiB,--activation-hook=echo $NODE_NAME $RACKSWARM_RELEASE_NAME >/tmp/hook}"
	require.Contains(t, r.runHelm("install", hookValue, "--set=agent.labelsFromNode.gpu=nvidia.com/gpu.product").RequireSuccess(t).Stdout, "RACKSWARM_TRACKER="+trackerAddresses)

	trackers := r.preparePods("app.kubernetes.io/component=tracker", 3)
	origins := r.preparePods("app.kubernetes.io/component=origin", 1)
	agents := r.preparePods("app.kubernetes.io/component=agent", 3)
	for _, agent := range agents { // An operator outside the cluster reaches only Services.
		r.runInNetwork(r.operator, "nft", "add rule ip proxy output ip daddr "+agent.address+" drop")
	}
	topologyContainer := agents[2].pod.Spec.InitContainers[0]
	r.startContainer(*agents[2], topologyContainer).Wait().RequireFailure(t, 1, `label "topology.kubernetes.io/zone" of Node "node-3" is missing`)
	r.runProgram("kubectl", "label", "node", "node-3", "topology.kubernetes.io/zone=007", "nvidia.com/gpu.product=H100")
	allPods := slices.Concat(trackers, origins, agents)
	r.startPods(allPods...)
	r.waitUntilReady(allPods...) // helm install --wait needs this before trackers init.
	r.runOperator("trackers", "init", "--fleet=production")
	r.waitForServers("node-1 ams/r1 ", "node-2 ams/r2 ", "node-3 fra/007 ")
	require.Regexp(t, `Labels +gpu=H100\n`, r.runOperator("status", "node-3"))

	r.runProgram("kubectl", "apply", "--filename", packagingDirectory+"/helm/examples/inference.yaml")
	inference := r.preparePods("app=inference", 1)[0]
	initContainer := r.startContainer(*inference, inference.pod.Spec.InitContainers[0])
	initContainer.WaitForStderr("Waiting for a release")
	digest := r.publishModel("v1", 1)
	require.Equal(t, "/models/current\n", initContainer.Wait().RequireSuccess(t).Stdout)
	r.startContainer(*inference, inference.pod.Spec.Containers[0]).WaitForStderr(digest)

	// A scale-in, and restarts on the same volumes, do not block the next release.
	r.stopPod(agents[1])
	for _, restarted := range []*sandbox{trackers[0], origins[0], agents[0]} {
		r.stopPod(restarted)
		r.startPods(restarted)
		r.waitUntilReady(restarted)
	}
	r.waitForServers("node-1 ams/r1 v1", "node-3 fra/007 v1")
	digest = r.publishModel("v2", 2)
	for _, agent := range []*sandbox{agents[0], agents[2]} {
		require.Contains(t, r.runProgram("sha256sum", agent.volumePaths["data"]+"/current/model.bin"), digest)
		require.Equal(t, agent.pod.getNodeName()+" v2\n", r.runProgram("cat", agent.volumePaths["tmp"]+"/hook"))
	}
	r.runOperator("rollback", "v1", "--wait")
	r.waitForServers("node-1 ams/r1 v1", "node-3 fra/007 v1")

	r.runProgram("kubectl", "delete", "clusterrolebinding", "models:rackswarm-topology")
	var result e2e.Result
	e2e.WaitUntil(t, "the API server refuses the service account", func() bool {
		result = r.startContainer(*agents[2], topologyContainer).Wait()
		return result.ExitCode != 0
	})
	result.RequireFailure(t, 1, "403 Forbidden", `cannot get resource "nodes"`)
	require.NotContains(t, result.Stderr, r.runProgram("cat", agents[2].volumePaths["service-account"]+"/token"))

	warnings := r.startProgram("kubectl", "label", "--dry-run=server", "namespace", "models", "pod-security.kubernetes.io/enforce=restricted").Wait().RequireSuccess(t).Stderr
	require.Contains(t, warnings, "rackswarm-agent")
	require.NotRegexp(t, "tracker|origin", warnings)

	r.runHelm("upgrade", "--set=service.type=LoadBalancer,service.domain=models.example.com,service.loadBalancerSourceRanges={192.0.2.0/24}",
		"--set=origin.replicas=2,agent.hostNetwork=true,agent.ephemeral=false,agent.channels={llm,asr},topology.defaultRack=r0").RequireSuccess(t)
	daemonSet := r.runProgram("kubectl", "get", "daemonset", "rackswarm-agent", "--output=json")
	for _, expected := range []string{"rackswarm-tracker-2.models.example.com:7070", "--channel=llm,asr", "--default-rack=r0", "ClusterFirstWithHostNet"} {
		require.Contains(t, daemonSet, expected)
	}
	require.NotContains(t, daemonSet, "--ephemeral")
}

func TestChartRejectsInvalidValues(t *testing.T) {
	requirePrograms(t, "helm")
	c := newCluster(t)
	for value, expected := range map[string]string{
		"fleet=": "fleet", "image.tag=": "tag", "agent.hostPath=/var": "hostPath", "agent.channel=llm": "channel",
		"tracker.replicas=10": "replicas", "tracker.replicas=0": "expected at least one tracker",
	} {
		c.runHelm("template", "--set", value).RequireFailure(t, 1, expected)
	}
}

func TestChartRendersOnlyAgentsForExternalTrackers(t *testing.T) {
	requirePrograms(t, "helm")
	manifests := newCluster(t).runHelm("template", "--set=tracker.replicas=0,origin.replicas=0,externalTrackers={a.example:7070,b.example:7070}").RequireSuccess(t).Stdout
	require.Contains(t, manifests, `"--tracker=a.example:7070,b.example:7070"`)
	require.NotRegexp(t, "kind: (StatefulSet|Service)\n", manifests)
}

func TestOutputOfAContainerDoesNotDependOnBuildah(t *testing.T) {
	if os.Geteuid() != 0 {
		t.Skip("needs root")
	}
	requirePrograms(t, "buildah", "busybox", "ip", "nft", "nsenter", "unshare")
	r := newPodRunner(newCluster(t))
	process := r.startInSandbox(*r.operator, []string{"--user=0"}, []string{"sh", "-c", "echo $(readlink /proc/$$/fd/2) >&2; exec sleep 1000"})
	process.WaitForStderr("]\n")
	expected, err := os.Readlink(fmt.Sprintf("/proc/%d/fd/2", process.GetPID()))
	require.NoError(t, err)
	require.Equal(t, expected+"\n", process.ReadStderr(), "the container writes to the test's own pipe")
}
