package e2e

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"encoding/json"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"rackswarm/internal/core/fleetstatus"
	"rackswarm/internal/format/manifest"
)

const (
	// metadataSpaceBytes is what records, indexes and the file system's own structures may add in one step.
	metadataSpaceBytes = 1 << 20
	// inFlightBytes may be fetched twice in one step: at a restart, or in the endgame.
	inFlightBytes = 3 << 20
)

// nodeObservation is the state of a node between two steps of a lifecycleModel.
type nodeObservation struct {
	held                            []*modelRelease
	availableBytes, downloadedBytes int64
}

type fleetObservation map[*Node]nodeObservation

func (o fleetObservation) hasHolder(release *modelRelease) bool {
	for _, node := range o {
		if slices.Contains(node.held, release) {
			return true
		}
	}
	return false
}

// measureAvailableBytes returns the free space beyond the default reserve.
func (m *lifecycleModel) measureAvailableBytes(node *Node) int64 {
	directory, err := os.Open(node.DataDirectory)
	require.NoError(m.t, err)
	defer directory.Close()
	var status unix.Statfs_t
	require.NoError(m.t, errors.Join(unix.Syncfs(int(directory.Fd())), unix.Fstatfs(int(directory.Fd()), &status)))
	reservePercent := int64(5)
	if node == m.Origins[0] {
		reservePercent = 1
	}
	return (int64(status.Bavail) - int64(status.Blocks)*reservePercent/100) * status.Bsize
}

// sumDownloadedBytes reads the agents' metrics, which unlike their reports are never late.
func (m *lifecycleModel) sumDownloadedBytes() map[string]int64 {
	downloadedBytes := map[string]int64{}
	for _, agent := range m.Agents {
		downloadedBytes[agent.Name] = m.exitedBytes[agent.Name] + int64(m.countReceivedBytes(agent))
	}
	return downloadedBytes
}

func (m *lifecycleModel) observeFleet() fleetObservation {
	observations, downloadedBytes := fleetObservation{}, m.sumDownloadedBytes()
	for _, node := range slices.Concat(m.Origins, m.Agents) {
		observations[node] = nodeObservation{m.listHeldReleases(node), m.measureAvailableBytes(node), downloadedBytes[node.Name]}
	}
	return observations
}

// isStoredIn reports whether directory has exactly the files of r.
func (r *modelRelease) isStoredIn(directory string) bool {
	entries, _ := os.ReadDir(directory)
	return len(entries) == len(r.files) && !slices.ContainsFunc(entries, func(entry fs.DirEntry) bool {
		actual, err := os.ReadFile(filepath.Join(directory, entry.Name()))
		return err != nil || !bytes.Equal(r.files[entry.Name()], actual)
	})
}

// listIntactPieces returns the hashes of the pieces in the packs of origin, as docs/formats/origin-store.md describes them.
func (m *lifecycleModel) listIntactPieces(origin *Node) map[manifest.Digest]bool {
	const headerSize = 4 + len(manifest.Digest{}) + 4 // after the magic number
	isIntact := map[manifest.Digest]bool{}
	for _, path := range listPacks(m.t, origin) {
		pack, _ := os.ReadFile(path) // It may have been deleted.
		for _, record := range bytes.Split(pack, []byte("RSPIECE\x01"))[1:] {
			if len(record) > headerSize {
				isIntact[manifest.Digest(record[4:]).RehashPiece(record[headerSize:min(len(record), headerSize+int(binary.LittleEndian.Uint32(record)))])] = true
			}
		}
	}
	return isIntact
}

// listHeldReleases returns the committed releases whose files an agent has, or whose manifest and pieces the origin has.
func (m *lifecycleModel) listHeldReleases(node *Node) (held []*modelRelease) {
	isIntact := m.listIntactPieces(node)
	for _, channel := range m.channels {
		for _, release := range channel.committed {
			encoded, _ := os.ReadFile(filepath.Join(node.DataDirectory, "pieces", release.manifestDigest+".document"))
			stored, err := manifest.Parse(encoded)
			hasPieces := err == nil && !slices.ContainsFunc(stored.Pieces, func(piece manifest.Piece) bool { return !isIntact[piece.Hash] })
			if hasPieces || slices.ContainsFunc(listStoredReleases(m.t, node), release.isStoredIn) {
				held = append(held, release)
			}
		}
	}
	return held
}

func (m *lifecycleModel) checkRules(before fleetObservation, limits stepLimits) {
	for _, channel := range m.channels {
		m.checkStatus(channel)
		for _, agent := range m.Agents {
			m.checkCurrent(agent, channel)
		}
	}
	observed := m.observeFleet()
	for node, after := range observed {
		require.GreaterOrEqual(m.t, after.availableBytes, int64(-metadataSpaceBytes), "%s has used its reserve", node.Name)
		neededBytes := limits.originSpaceBytes
		if node != m.Origins[0] {
			neededBytes = limits.serverSpaceBytes
			m.checkDownload(node, after.downloadedBytes-before[node].downloadedBytes, limits)
		}
		mayEvict := neededBytes > 0 && before[node].availableBytes < neededBytes+metadataSpaceBytes
		for _, channel := range m.channels {
			for index, release := range channel.committed {
				isNamed := release == channel.active || release == channel.staged
				isRetained := release == channel.previous || node == m.Origins[0] && index >= len(channel.committed)-4
				if isNamed || isRetained && !mayEvict && slices.Contains(before[node].held, release) {
					require.True(m.t, slices.Contains(after.held, release), "%s lacks %s without a reason", node.Name, release.name)
				}
				if isRetained && limits.isUncommitted && slices.Contains(before[node].held, release) {
					require.True(m.t, observed.hasHolder(release), "a failed publication has deleted the last copy of %s", release.name)
				}
			}
		}
	}
}

func (m *lifecycleModel) checkDownload(agent *Node, actualBytes int64, limits stepLimits) {
	require.LessOrEqual(m.t, actualBytes, limits.downloadBytes+inFlightBytes, "%s has downloaded more than the step needs", agent.Name)
	if limits.isReported {
		m.reportedBytes, m.receivedBytes = m.reportedBytes+limits.downloadBytes, m.receivedBytes+actualBytes
	}
	if limits.isPublished && agent != limits.restartedServer {
		m.allowedBytes, m.totalReceivedBytes = m.allowedBytes+limits.downloadBytes, m.totalReceivedBytes+actualBytes
	}
}

func (c *modelChannel) hasAbandonedLease() bool { return time.Since(c.abandonTime) < time.Minute }

func (m *lifecycleModel) checkCurrent(agent *Node, channel *modelChannel) {
	current := filepath.Join(agent.DataDirectory, "channels", channel.name, "current")
	if channel.active == nil {
		require.NoFileExists(m.t, current)
		return
	}
	require.True(m.t, channel.active.isStoredIn(current), "%s does not run %s", agent.Name, channel.active.name)
	for name := range channel.active.files {
		var status unix.Stat_t
		require.NoError(m.t, unix.Stat(filepath.Join(current, name), &status))
		require.EqualValues(m.t, 1, status.Nlink, "links to %s of %s", name, agent.Name)
	}
}

// checkStatus allows a killed publisher's upload to be the target, since its lease outlasts many steps.
func (m *lifecycleModel) checkStatus(channel *modelChannel) {
	target := cmp.Or(channel.staged, channel.active)
	if target == nil {
		return
	}
	var history fleetstatus.History
	require.NoError(m.t, json.Unmarshal([]byte(m.MustRun("releases", "--json", "--channel", channel.name).Stdout), &history))
	activeName, stagedName := cmp.Or(channel.active, &modelRelease{}).name, cmp.Or(channel.staged, &modelRelease{}).name
	require.Equal(m.t, []string{activeName, stagedName}, []string{history.ActiveRelease, history.StagedRelease})
	WaitUntil(m.t, "channel "+channel.name+" is healthy at "+target.name, func() bool {
		var status Status
		require.NoError(m.t, json.Unmarshal([]byte(m.MustRun("status", "--json", "--channel", channel.name).Stdout), &status))
		hasLease := channel.hasAbandonedLease()
		return (hasLease || status.TargetRelease == target.name) && !slices.ContainsFunc(status.Servers, func(server ServerStatus) bool {
			isSettled := server.State == "active" || server.State == "staged"
			return server.ActiveRelease != activeName || !isSettled && (!hasLease || server.State == "unreachable")
		})
	})
}
