package kubernetes

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"syscall"

	"github.com/stretchr/testify/require"

	"rackswarm/test/e2e"
)

const imageName = "localhost/rackswarm:test"

// serviceRules translate both addresses of a connection to a Service, as kube-proxy or a load balancer may.
const serviceRules = `table ip proxy {
	chain services { }
	chain prerouting { type nat hook prerouting priority -100; jump services; }
	chain output { type nat hook output priority -100; jump services; }
	chain postrouting { type nat hook postrouting priority 100; ct status dnat masquerade; }
}`

// podRunner runs pods in network namespaces, on a bridge that has no route to the host.
type podRunner struct {
	*cluster

	// operator holds the bridge, and represents the operator's machine.
	operator     *sandbox
	sandboxCount int
	hostsText    string
}

// sandbox is a network namespace, and a buildah container of the same name.
type sandbox struct {
	name, namespacePID, address string
	pod                         *pod
	volumePaths                 map[string]string
	mainProcess                 *e2e.Process
}

func newPodRunner(c *cluster) *podRunner {
	r := &podRunner{cluster: c}
	r.buildImage()
	r.writeFile("hosts", "", 0o644)
	r.operator = r.createSandbox()
	r.runIPCommands(r.operator, "link add name pods type bridge", "address add 192.0.2.1/24 dev pods", "link set pods up", "route add default dev pods")
	r.runInNetwork(r.operator, "sh", "-c", "echo 1 >/proc/sys/net/ipv4/ip_forward")
	r.runInNetwork(r.operator, "nft", serviceRules)
	require.NoError(r.t, os.Mkdir(r.getPath("operator"), 0o700))
	return r
}

func (r *podRunner) formatBuildahCommand(args ...string) []string {
	return append([]string{"buildah", "--storage-driver=vfs", "--root", r.getPath("images"), "--runroot", r.getPath("run")}, args...)
}

// buildImage replaces the base image with a static BusyBox, so that it needs no registry.
func (r *podRunner) buildImage() {
	if r.startProgram("sh", "-c", `ldd "$(command -v busybox)"`).Wait().ExitCode == 0 {
		r.t.Skip("statically linked busybox not found")
	}
	require.NoError(r.t, e2e.TrackSources())
	e2e.StartWith(r.t, e2e.StartOptions{BinaryPath: "go", Environment: []string{"CGO_ENABLED=0"}},
		"build", "-trimpath", "-ldflags=-s", "-o", r.getPath("context/rackswarm"), "rackswarm/cmd/rackswarm").Wait().RequireSuccess(r.t)
	r.writeFile("base/Containerfile", "FROM scratch\nCOPY bin /bin\n", 0o600)
	r.runProgram("sh", "-ec", `mkdir "$0"; cp "$(command -v busybox)" "$0"; "$0/busybox" --install "$0"`, r.getPath("base/bin"))
	r.runProgram(r.formatBuildahCommand("build", "--quiet", "--tag=localhost/base", r.getPath("base"))...)
	r.runProgram(r.formatBuildahCommand("build", "--quiet", "--pull-never", "--build-arg=BASE_IMAGE=localhost/base", "--tag", imageName,
		"--file", packagingDirectory+"/container/Containerfile", r.getPath("context"))...)
}

func (r *podRunner) createSandbox() *sandbox {
	holder := exec.CommandContext(r.t.Context(), "sleep", "infinity")
	holder.SysProcAttr = &syscall.SysProcAttr{Cloneflags: syscall.CLONE_NEWNET, Pdeathsig: syscall.SIGKILL}
	if err := holder.Start(); os.IsPermission(err) {
		r.t.Skip("needs root with CAP_SYS_ADMIN: ", err)
	} else {
		require.NoError(r.t, err)
	}
	r.t.Cleanup(func() { _ = holder.Wait() })
	r.sandboxCount++
	created := &sandbox{name: fmt.Sprint("sandbox", r.sandboxCount), namespacePID: strconv.Itoa(holder.Process.Pid), volumePaths: map[string]string{}}
	r.runProgram(r.formatBuildahCommand("from", "--pull-never", "--name", created.name, imageName)...)
	return created
}

func (r *podRunner) runInNetwork(target *sandbox, command ...string) {
	r.runProgram(append([]string{"nsenter", "--net", "--target", target.namespacePID}, command...)...)
}

func (r *podRunner) runIPCommands(target *sandbox, commands ...string) {
	r.runInNetwork(target, "ip", "-batch", r.writeFile("ip.batch", strings.Join(commands, "\n"), 0o600))
}

// startInSandbox adds a PID namespace, so that killing the returned process ends all its descendants.
// buildah can exit before it has relayed the last output of command, so command writes to inherited descriptors instead.
func (r *podRunner) startInSandbox(target sandbox, options, command []string) *e2e.Process {
	return r.startProgram(slices.Concat(
		[]string{"sh", "-c", `exec "$@" 8>&1 9>&2`, "sh"},
		[]string{"nsenter", "--net", "--target", target.namespacePID, "unshare", "--pid", "--kill-child", "--mount-proc"},
		r.formatBuildahCommand("run", "--isolation=chroot", "--no-hosts", "--volume", r.getPath("hosts")+":/etc/hosts:ro"),
		options, []string{"--", target.name, "sh", "-c", `exec "$@" >&8 2>&9 8>&- 9>&-`, "sh"}, command)...)
}

// runOperator runs rackswarm in the directory operator, which no pod mounts.
func (r *podRunner) runOperator(args ...string) string {
	r.t.Helper()
	options := []string{
		"--user=0", "--volume", r.getPath("operator") + ":/operator", "--workingdir=/operator",
		"--env=RACKSWARM_CREDENTIALS=fleet/operator", "--env=RACKSWARM_TRACKER=" + trackerAddresses,
	}
	return r.startInSandbox(*r.operator, options, append([]string{"rackswarm"}, args...)).Wait().RequireSuccess(r.t).Stdout
}

// preparePods waits until the controllers have created podCount pods that match selector, and sets up their networks and volumes.
// The result is sorted by Node, and then by name.
func (r *podRunner) preparePods(selector string, podCount int) (sandboxes []*sandbox) {
	var pods struct{ Items []*pod }
	e2e.WaitUntil(r.t, "the pods exist: "+selector, func() bool {
		pods.Items = nil
		r.getObject(&pods, "pods", "--selector", selector)
		return len(pods.Items) == podCount
	})
	slices.SortStableFunc(pods.Items, func(a, b *pod) int { return strings.Compare(a.getNodeName(), b.getNodeName()) })
	for _, item := range pods.Items {
		created := r.createSandbox()
		created.pod, created.address = item, fmt.Sprint("192.0.2.", r.sandboxCount)
		r.connectPod(created)
		for _, source := range item.Spec.Volumes {
			created.volumePaths[source.Name] = r.createVolume(item, source)
		}
		sandboxes = append(sandboxes, created)
	}
	return sandboxes
}

// connectPod also adds a host name and a DNAT rule for each Service that selects the pod.
func (r *podRunner) connectPod(target *sandbox) {
	r.runIPCommands(r.operator, "link add "+target.name+" type veth peer name eth0 netns "+target.namespacePID,
		"link set "+target.name+" master pods up", "link set "+target.name+" type bridge_slave hairpin on")
	r.runIPCommands(target, "address add "+target.address+"/24 dev eth0", "link set eth0 up", "link set lo up", "route add default via 192.0.2.1")
	var services struct{ Items []service }
	r.getObject(&services, "services")
	for _, item := range services.Items {
		if item.selectsPod(target.pod) {
			r.hostsText += fmt.Sprintf("%s %s.%s.svc.cluster.local\n", item.Spec.ClusterIP, item.Metadata.Name, item.Metadata.Namespace)
			r.runInNetwork(r.operator, "nft", fmt.Sprintf("add rule ip proxy services ip daddr %s tcp dport %d dnat to %s:%d",
				item.Spec.ClusterIP, item.Spec.Ports[0].Port, target.address, target.pod.findPort(item.Spec.Ports[0].TargetPort)))
			r.writeFile("hosts", r.hostsText, 0o644)
		}
	}
}

// createVolume gives the files the owner that a kubelet gives them: root, with the group fsGroup except in a hostPath.
func (r *podRunner) createVolume(owner *pod, source volume) string {
	if source.HostPath != nil {
		path := r.getPath(owner.getNodeName() + source.HostPath.Path)
		require.NoError(r.t, os.MkdirAll(path, 0o755))
		return path
	}
	directory := filepath.Join("volumes", owner.Metadata.Name, source.Name)
	r.runProgram("install", "--directory", "--mode=2775", "--group", strconv.Itoa(owner.Spec.SecurityContext.FSGroup), r.getPath(directory))
	for _, item := range source.Secret.Items {
		var secret struct{ Data map[string][]byte }
		r.getObject(&secret, "secret", source.Secret.SecretName)
		r.writeFile(filepath.Join(directory, item.Path), string(secret.Data[item.Key]), source.Secret.DefaultMode)
	}
	for _, projected := range source.Projected.Sources {
		if projected.ServiceAccountToken != nil {
			token := r.runProgram("kubectl", "create", "token", owner.Spec.ServiceAccountName)
			r.writeFile(filepath.Join(directory, projected.ServiceAccountToken.Path), token, source.Projected.DefaultMode)
		}
		for _, item := range projected.ConfigMap.Items {
			var configMap struct{ Data map[string]string }
			r.getObject(&configMap, "configmap", projected.ConfigMap.Name)
			r.writeFile(filepath.Join(directory, item.Path), configMap.Data[item.Key], source.Projected.DefaultMode)
		}
	}
	return r.getPath(directory)
}

func (r *podRunner) startContainer(target sandbox, spec container) *e2e.Process {
	userID := target.pod.Spec.SecurityContext.RunAsUser
	if spec.SecurityContext.RunAsUser != nil {
		userID = *spec.SecurityContext.RunAsUser
	}
	options := []string{fmt.Sprintf("--user=%d:%d", userID, target.pod.Spec.SecurityContext.RunAsGroup)}
	for _, mount := range spec.VolumeMounts {
		access := map[bool]string{true: "ro", false: "rw"}[mount.ReadOnly]
		options = append(options, "--volume", target.volumePaths[mount.Name]+":"+mount.MountPath+":"+access)
		if mount.Name == "service-account" { // The API server listens only on the loopback interface of the test.
			target.namespacePID = strconv.Itoa(os.Getpid())
			options = append(options, "--env=KUBERNETES_SERVICE_HOST=127.0.0.1", "--env=KUBERNETES_SERVICE_PORT="+r.apiPort)
		}
	}
	if spec.Command == nil {
		spec.Command = strings.Fields(r.runProgram(r.formatBuildahCommand("inspect", "--format={{range .OCIv1.Config.Entrypoint}}{{.}} {{end}}", target.name)...))
	}
	command := slices.Concat(spec.Command, spec.Args)
	fields := map[string]string{"spec.nodeName": target.pod.getNodeName(), "metadata.name": target.pod.Metadata.Name, "status.hostIP": "192.0.2.1"}
	for _, variable := range spec.Env {
		value := fields[variable.ValueFrom.FieldRef.FieldPath]
		options = append(options, "--env", variable.Name+"="+value)
		for index := range command {
			command[index] = strings.ReplaceAll(command[index], "$("+variable.Name+")", value)
		}
	}
	return r.startInSandbox(target, options, command)
}

// startPods runs the init containers of each pod to completion, and then starts its main container.
func (r *podRunner) startPods(targets ...*sandbox) {
	for _, target := range targets {
		for _, spec := range target.pod.Spec.InitContainers {
			r.startContainer(*target, spec).Wait().RequireSuccess(r.t)
		}
		target.mainProcess = r.startContainer(*target, target.pod.Spec.Containers[0])
	}
}

// stopPod sends SIGTERM to the main container's process, which is the last descendant of buildah, and requires a clean exit.
func (r *podRunner) stopPod(target *sandbox) {
	r.runProgram("sh", "-ec", `pid=$0; while child=$(pgrep --parent "$pid"); do pid=$child; done; kill -s TERM "$pid"`, strconv.Itoa(target.mainProcess.GetPID()))
	target.mainProcess.Wait().RequireSuccess(r.t)
}

func (r *podRunner) waitUntilReady(targets ...*sandbox) {
	for _, target := range targets {
		probe := target.pod.Spec.Containers[0].ReadinessProbe.HTTPGet
		url := fmt.Sprintf("http://127.0.0.1:%d%s", target.pod.findPort(probe.Port), probe.Path)
		e2e.WaitUntil(r.t, "the readiness probe succeeds: "+target.pod.Metadata.Name, func() bool {
			require.True(r.t, target.mainProcess.IsRunning(), "pod %s has exited", target.pod.Metadata.Name)
			return r.startProgram("nsenter", "--net", "--target", target.namespacePID, "curl", "--silent", "--fail", url).Wait().ExitCode == 0
		})
	}
}
