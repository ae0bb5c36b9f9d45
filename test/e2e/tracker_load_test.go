package e2e

import (
	"context"
	"fmt"
	"log/slog"
	"path/filepath"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/prometheus/procfs"
	"github.com/stretchr/testify/require"

	"rackswarm/internal/core/fleetstatus"
	"rackswarm/internal/format/credentials"
	"rackswarm/internal/format/manifest"
	"rackswarm/internal/format/record"
	"rackswarm/internal/format/topology"
	"rackswarm/internal/service/trackerclient"
	"rackswarm/internal/service/transport"
)

const (
	loadSessionCount = 1000
	loadRackSize     = 40
	loadPhaseTime    = 15 * time.Second
	loadReloadTime   = 3 * time.Second
	loadReleaseSize  = 60_000_000_000
)

// trackerLoad is a real tracker process with real sessions whose downloads are simulated.
type trackerLoad struct {
	b            *testing.B
	fleet        *Fleet
	tracker      *Node
	client       *trackerclient.Client
	ledgers      []*record.Ledger
	sessions     []*trackerclient.Session
	isActivating atomic.Bool
	startedAt    atomic.Pointer[time.Time] // of the simulated download
}

// BenchmarkTrackerLoad measures the tracker's process. Run it with -benchtime 1x.
func BenchmarkTrackerLoad(b *testing.B) {
	load := &trackerLoad{b: b, fleet: NewFleet(b)}
	load.tracker = load.fleet.StartTracker()
	operator, err := credentials.Load(load.fleet.OperatorCredentials)
	require.NoError(b, err)
	load.client = trackerclient.NewClient([]string{load.tracker.Address}, transport.NewDialer(operator, transport.Options{}))
	for index := range loadSessionCount {
		load.startSession(index)
	}
	load.waitUntilReachable()
	time.Sleep(5 * time.Second) // the report interval takes effect

	usage := load.measure(func() { time.Sleep(loadPhaseTime) })
	b.ReportMetric(usage.cpuSeconds/usage.seconds, "idle-cores")

	load.fleet.MustRun("limit", "--site-link", "100Gbit") // forms the group
	head, err := load.client.GetHead(b.Context())
	require.NoError(b, err)
	state, err := record.DeriveChild(operator, head.Newest)
	require.NoError(b, err)
	state.Channels[record.DefaultChannel] = record.Channel{Active: &record.Release{Name: "v1", ManifestSize: 1, SizeBytes: loadReleaseSize}}
	signed, err := record.Sign(operator, state)
	require.NoError(b, err)
	time.Sleep(5 * time.Second) // the nodes store the earlier records
	usage = load.measure(func() {
		b.ReportMetric(load.broadcastRecord(head.Newest, signed).Seconds(), "record-s")
		load.watchStatus()
	})
	b.ReportMetric(usage.cpuSeconds/usage.seconds, "rollout-cores")
	b.ReportMetric(usage.readBytes/usage.seconds/loadSessionCount, "rollout-TLS-B/s/node")
	b.ReportMetric(usage.residentBytes/(1<<20), "resident-MiB")

	usage = load.measure(load.simulateActivation)
	b.ReportMetric(usage.cpuSeconds/usage.seconds, "activation-cores")

	for _, command := range []string{"status", "releases", "limit", "pause", "resume"} {
		start := time.Now()
		load.fleet.MustRun(command)
		b.ReportMetric(time.Since(start).Seconds(), command+"-s")
	}

	load.tracker.Kill()
	load.tracker.EraseDataDirectory()
	load.tracker.Start()
	usage = load.measure(load.waitUntilReachable)
	b.ReportMetric(usage.seconds, "return-s")
	b.ReportMetric(usage.cpuSeconds, "return-cpu-s")
	b.ReportMetric(usage.readBytes/loadSessionCount, "return-in-B/node")
	b.ReportMetric(usage.writtenBytes/loadSessionCount, "return-out-B/node")
	b.ReportMetric(0, "ns/op")
}

func getLoadLocation(rackIndex int) topology.Location {
	rackIndex %= loadSessionCount / loadRackSize
	return topology.Location{Site: fmt.Sprint("site", rackIndex/5), Rack: fmt.Sprint("r", rackIndex%5)}
}

func (l *trackerLoad) startSession(index int) {
	node, err := credentials.Load(l.fleet.NodeCredentials)
	require.NoError(l.b, err)
	directory := filepath.Join(l.fleet.directory, strconv.Itoa(index))
	ledger, err := record.OpenLedger(directory, node)
	require.NoError(l.b, err)
	rackIndex := index / loadRackSize
	location := getLoadLocation(rackIndex)
	session, err := trackerclient.NewSession(trackerclient.Config{
		Addresses: []string{l.tracker.Address}, Dialer: transport.NewDialer(node, transport.Options{}), Ledger: ledger, StateDirectory: directory,
		Self:      topology.Member{Location: location, Name: fmt.Sprintf("%s-%s-%03d", location.Site, location.Rack, index), Address: ":7071"},
		GetStatus: func() fleetstatus.Report { return l.simulateReport(rackIndex) },
		OnFleet:   func(*topology.Fleet) {}, Logger: slog.New(slog.DiscardHandler),
	})
	require.NoError(l.b, err)
	l.ledgers, l.sessions = append(l.ledgers, ledger), append(l.sessions, session)
	ctx, cancel := context.WithCancel(context.Background())
	var running sync.WaitGroup
	running.Go(func() { _ = session.Run(ctx) })
	l.b.Cleanup(func() {
		cancel()
		running.Wait()
	})
}

// simulateReport describes a download at 1 Gbit/s, with imports from three other racks.
func (l *trackerLoad) simulateReport(rackIndex int) fleetstatus.Report {
	report := fleetstatus.Report{
		IsReady: true, Channels: []fleetstatus.ChannelReport{{Name: record.DefaultChannel}}, HeldDigests: []manifest.Digest{{1}, {2}},
		Traffic: map[fleetstatus.TrafficKey]fleetstatus.TrafficCount{},
	}
	startedAt := l.startedAt.Load()
	if startedAt == nil {
		return report
	}
	byteCount := int64(time.Since(*startedAt).Seconds() * 125e6)
	importedBytes := byteCount / loadRackSize / 3
	for distance, receivedBytes := range map[int]int64{0: byteCount - 3*importedBytes, 1: importedBytes, 2: importedBytes, 5: importedBytes} {
		key := fleetstatus.TrafficKey{Source: getLoadLocation(rackIndex + distance)}
		report.Traffic[key] = fleetstatus.TrafficCount{WireBytes: receivedBytes, DecodedBytes: receivedBytes}
	}
	if l.isActivating.Load() {
		report.Channels[0].Reason = fmt.Sprint("waiting for server ", int(time.Since(*startedAt)/loadReloadTime))
	}
	report.DownloadedBytes, report.FreeBytes = byteCount, 1e12-byteCount
	report.Channels[0].Releases = []fleetstatus.ReleaseReport{{State: fleetstatus.StateDownloading, VerifiedBytes: byteCount}}
	return report
}

// simulateActivation changes the details of every node once per loadReloadTime, which wakes the status stream.
func (l *trackerLoad) simulateActivation() {
	l.isActivating.Store(true)
	defer l.isActivating.Store(false)
	l.watchStatus()
}

// watchStatus reads the status stream for loadPhaseTime, as --wait does.
func (l *trackerLoad) watchStatus() {
	end := time.Now().Add(loadPhaseTime)
	require.NoError(l.b, l.client.WatchSnapshots(l.b.Context(), trackerclient.WatchOptions{}, func(*fleetstatus.Snapshot) (bool, error) {
		return time.Now().After(end), nil
	}))
}

// broadcastRecord returns the time until every node has verified and synced signed.
func (l *trackerLoad) broadcastRecord(parent, signed *record.Record) time.Duration {
	var accepted []<-chan struct{}
	for _, ledger := range l.ledgers {
		accepted = append(accepted, ledger.WatchChanges())
	}
	start := time.Now()
	_, err := l.client.SubmitRecord(l.b.Context(), parent, signed, DefaultTimeout)
	require.NoError(l.b, err)
	for _, changed := range accepted {
		<-changed
	}
	elapsed := time.Since(start)
	l.startedAt.Store(&start)
	for _, session := range l.sessions {
		session.NotifyStatusChanged()
	}
	return elapsed
}

func (l *trackerLoad) waitUntilReachable() {
	require.NoError(l.b, l.client.WatchSnapshots(l.b.Context(), trackerclient.WatchOptions{}, func(snapshot *fleetstatus.Snapshot) (bool, error) {
		isUnreachable := func(node fleetstatus.NodeStatus) bool { return !node.IsReachable }
		return len(snapshot.Nodes) == loadSessionCount && !slices.ContainsFunc(snapshot.Nodes, isUnreachable), nil
	}))
}

// processUsage counts the bytes of read and write calls: TLS records and files, without TCP/IP headers.
type processUsage struct {
	seconds, cpuSeconds, readBytes, writtenBytes, residentBytes float64
}

// measure returns what the tracker's process used while phase ran.
func (l *trackerLoad) measure(phase func()) processUsage {
	process, err := procfs.NewProc(l.tracker.command.Process.Pid)
	require.NoError(l.b, err)
	readCounters := func() (procfs.ProcStat, procfs.ProcIO) {
		stat, err := process.Stat()
		require.NoError(l.b, err)
		counters, err := process.IO()
		require.NoError(l.b, err)
		return stat, counters
	}
	start := time.Now()
	statBefore, countersBefore := readCounters()
	phase()
	stat, counters := readCounters()
	return processUsage{
		seconds: time.Since(start).Seconds(), cpuSeconds: stat.CPUTime() - statBefore.CPUTime(), residentBytes: float64(stat.ResidentMemory()),
		readBytes: float64(counters.RChar - countersBefore.RChar), writtenBytes: float64(counters.WChar - countersBefore.WChar),
	}
}
