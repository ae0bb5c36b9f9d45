package lab

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"syscall"

	"rackswarm/test/lab/scenario"
	"rackswarm/test/lab/testbed"
)

const (
	// minDamagedFileBytes keeps the damage step away from small metadata files
	// whose size equals that of a release file by chance.
	minDamagedFileBytes = 16 << 10
	// flipCount is the number of evenly spaced bytes that the damage step inverts in each file.
	flipCount = 4
)

func (r *run) startProcesses(_ context.Context, step scenario.Step, nodes []*testbed.Node) error {
	return r.startNodes(nodes, step.Args)
}

func (r *run) startMockPeers(_ context.Context, step scenario.Step, nodes []*testbed.Node) error {
	product, err := r.getProduct()
	if err != nil {
		return err
	}
	for _, node := range nodes {
		if err := node.Start(product.buildMockPeerCommand(node, step.Mode), r.buildExitHandler(node)); err != nil {
			return err
		}
	}
	return nil
}

func (r *run) killProcesses(ctx context.Context, step scenario.Step, nodes []*testbed.Node) error {
	if step.ChecksResume {
		return r.killAtResumePoint(ctx, nodes)
	}
	return testbed.KillNodes(nodes)
}

func buildSignalAction(signal syscall.Signal) func(*run, context.Context, scenario.Step, []*testbed.Node) error {
	return func(_ *run, _ context.Context, _ scenario.Step, nodes []*testbed.Node) (err error) {
		for _, node := range nodes {
			err = errors.Join(err, node.SendSignal(signal))
		}
		return err
	}
}

func (r *run) setRate(_ context.Context, step scenario.Step, nodes []*testbed.Node) error {
	links, err := r.selectLinks(step, nodes)
	for _, link := range links {
		err = errors.Join(err, link.SetRateShare(step.Share))
		r.pathMeter.shares[link.Name] = step.Share
	}
	r.pathMeter.startPeriod(r.scenario.Topology)
	if err == nil && step.Reroutes {
		err = r.bed.Network.UpdateRoutes()
	}
	return err
}

func (r *run) setDiskFault(_ context.Context, step scenario.Step, nodes []*testbed.Node) error {
	for _, node := range nodes {
		if node.Disk == nil {
			return fmt.Errorf("%s is not listed in fleet.faulty_disks", node.Name)
		}
		node.Disk.SetFault(testbed.DiskFault(step.Mode))
	}
	return nil
}

// damageFiles damages the files whose relative paths match the step's pattern. Without
// one it damages the release's files, which it recognizes by their sizes, or an origin's packs.
func (r *run) damageFiles(_ context.Context, step scenario.Step, nodes []*testbed.Node) error {
	isReleaseSize := map[int64]bool{}
	for _, release := range r.releases {
		for _, file := range release.Tree {
			isReleaseSize[file.Size] = file.Size >= minDamagedFileBytes
		}
	}
	for _, node := range nodes {
		damagedCount, pattern := 0, step.Pattern
		if pattern == "" && node.Role == testbed.RoleOrigin {
			pattern = "pieces/*.pack"
		}
		err := filepath.Walk(node.BackingDirectory, func(path string, info fs.FileInfo, err error) error {
			if errors.Is(err, fs.ErrNotExist) { // The node's process is renaming files meanwhile.
				return nil
			}
			if err != nil || !info.Mode().IsRegular() {
				return err
			}
			if pattern == "" && isReleaseSize[info.Size()] || scenario.MatchName([]string{filepath.Join(node.BackingDirectory, pattern)}, path) {
				damagedCount++
				return damageFile(path, info.Size(), step.Mode)
			}
			return nil
		})
		if err == nil && damagedCount == 0 {
			err = fmt.Errorf("%s has no file to damage for pattern %q", node.Name, step.Pattern)
		}
		if err != nil {
			return err
		}
		r.damaged[node] = step.Pattern == "" && r.recorder.GetActive(node.Name).Release != ""
	}
	return nil
}

func damageFile(path string, size int64, mode string) error {
	switch mode {
	case "delete":
		return os.Remove(path)
	case "truncate":
		return os.Truncate(path, size/2)
	}
	file, err := os.OpenFile(path, os.O_RDWR, 0)
	if err != nil {
		return err
	}
	buffer := make([]byte, 1)
	for offset := size / (2 * flipCount); offset < size && err == nil; offset += size/flipCount + 1 {
		if _, err = file.ReadAt(buffer, offset); err == nil {
			buffer[0] = ^buffer[0]
			_, err = file.WriteAt(buffer, offset)
		}
	}
	return errors.Join(err, file.Close())
}

func getBackupPath(node *testbed.Node) string { return node.DataDirectory + ".backup" }

func (r *run) backUpDisks(ctx context.Context, _ scenario.Step, nodes []*testbed.Node) error {
	for _, node := range nodes {
		if node.IsRunning() {
			return fmt.Errorf("%s must be killed first", node.Name)
		}
		// os.CopyFS keeps neither permissions nor hard links.
		if output, err := exec.CommandContext(ctx, "cp", "-aT", node.BackingDirectory, getBackupPath(node)).CombinedOutput(); err != nil {
			return fmt.Errorf("back up %s: %w: %s", node.Name, err, output)
		}
	}
	return nil
}

func (r *run) replaceDisks(_ context.Context, step scenario.Step, nodes []*testbed.Node) error {
	for _, node := range nodes {
		if node.IsRunning() || node.Disk != nil {
			return fmt.Errorf("%s must be killed first, and must not be listed in fleet.faulty_disks", node.Name)
		}
		directory, isServer := node.DataDirectory, node.Role == testbed.RoleServer
		var err error
		if isServer {
			err = r.recorder.Unwatch(directory)
		}
		err = errors.Join(err, os.RemoveAll(directory))
		if step.Mode == "backup" {
			err = errors.Join(err, os.Rename(getBackupPath(node), directory))
		} else {
			err = errors.Join(err, os.Mkdir(directory, 0o750))
		}
		if isServer {
			err = errors.Join(err, r.recorder.Watch(node.Name, directory))
		}
		if err != nil {
			return fmt.Errorf("replace the disk of %s: %w", node.Name, err)
		}
		delete(r.damaged, node)
	}
	return nil
}
