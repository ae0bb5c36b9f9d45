package dashboard

import (
	"fmt"
	"sync"
	"time"

	"rackswarm/internal/core/fleetstatus"
	fixture "rackswarm/internal/core/fleetstatus/fleetstatustest"
	"rackswarm/internal/core/rolloutreport"
	"rackswarm/internal/format/record"
	"rackswarm/internal/format/trackerpb"
)

// mockSource stands in for a tracker. Each snapshot that it is given advances its clock by a second.
type mockSource struct {
	readiness error

	mutex    sync.Mutex
	now      time.Time
	snapshot *fleetstatus.Snapshot
	records  []*record.Record
	recorder rolloutreport.Recorder
}

func newMockSource(snapshots ...*fleetstatus.Snapshot) *mockSource {
	source := &mockSource{now: time.Date(2030, 1, 2, 3, 4, 5, 0, time.UTC)}
	for _, snapshot := range snapshots {
		source.setSnapshot(snapshot)
	}
	return source
}

// setSnapshot also records the command in the snapshot's state, if it has an action.
func (s *mockSource) setSnapshot(snapshot *fleetstatus.Snapshot) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.now = s.now.Add(time.Second)
	if state := snapshot.State; state.Action != "" {
		state.Position.Sequence, state.Operator, state.CreatedAt = uint64(len(s.records)+1), "deploy@ci", s.now
		s.records = append(s.records, &record.Record{State: state})
	}
	snapshot.Changes = fleetstatus.ListChanges(s.records)
	s.snapshot = snapshot
	s.recorder.Update(snapshot, s.now)
}

func (s *mockSource) CheckFreshness() error { return s.readiness }

func (s *mockSource) GetSnapshot() *fleetstatus.Snapshot {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.snapshot
}

func (s *mockSource) ListRecords(string) []*record.Record {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.records
}

func (s *mockSource) ListReports(isSelected func(*rolloutreport.Report) bool) []rolloutreport.Report {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.recorder.ListReports(isSelected)
}

func withAction(snapshot *fleetstatus.Snapshot, action record.Action) *fleetstatus.Snapshot {
	snapshot.State.Action, snapshot.State.ActionChannel = action, record.DefaultChannel
	return snapshot
}

// newLargeSource returns 1,000 servers in the middle of a capped rollout of releaseName, with a
// slow rack, a dead server, a full disk and a second channel.
func newLargeSource(releaseName string) *mockSource {
	const rackCount, rackSize, sizeBytes, bytesPerSecond = 25, 40, 60e9, 110e6
	previous, next, other := fixture.NewRelease("whisper-2030.01", 1), fixture.NewRelease(releaseName, 2), fixture.NewRelease("voice-7", 3)
	previous.SizeBytes, next.SizeBytes = sizeBytes, sizeBytes
	buildSnapshot := func(channel record.Channel, seconds int64) *fleetstatus.Snapshot {
		snapshot := fixture.NewSnapshot(channel, fixture.NewOrigin("origin-1", fixture.WithSealed(channel.Active)))
		snapshot.State.Channels["tts"] = record.Channel{Active: other}
		snapshot.Group.Members = []fleetstatus.GroupMember{
			{Address: "tracker-1:7070", Role: "leader"}, {Address: "tracker-2:7070", Role: "follower"}, {Address: "tracker-3:7070", Role: "unreachable"},
		}
		traffic := &trackerpb.ReleaseTraffic{Channel: record.DefaultChannel, RolloutId: next.Name}
		addLink := func(link fleetstatus.LinkID, rate int64) {
			traffic.Links = append(traffic.Links, fixture.NewLinkCounter(link, rate*seconds, rate))
		}
		for rackIndex := range rackCount {
			site, rate := []string{"ams", "fra", "iad", "lon", "sin"}[rackIndex/5], int64(bytesPerSecond)
			if rackIndex == 7 {
				rate /= 2
			}
			rack := fmt.Sprintf("%s/r%d", site, rackIndex%5+1)
			addLink(fleetstatus.LinkID{Kind: fleetstatus.LinkRackIngress, From: site, To: rack}, rate)
			if rackIndex%5 == 0 && rackIndex > 0 {
				addLink(fleetstatus.LinkID{Kind: fleetstatus.LinkSite, From: "ams", To: site}, rate*102/100)
			}
			for index := range rackSize {
				server := fixture.NewServer(fmt.Sprintf("%s/%s-r%d-%02d", rack, site, rackIndex%5+1, index+1), fixture.WithActive(previous, fleetstatus.HookSucceeded))
				switch rackIndex*rackSize + index {
				case 47:
					fixture.WithSilence(time.Hour)(&server)
				case 530:
					fixture.WithStall(next, 1e9, "disk is full: the release needs 41 GB")(&server)
				default:
					fixture.WithDownload(next, rate*seconds, rate)(&server)
				}
				if index == 0 {
					server.Report.Channels = append(server.Report.Channels, fleetstatus.ChannelReport{Name: "tts"})
					fixture.WithActive(other, fleetstatus.HookNone)(&server)
				}
				traffic.ServerDecodedBytes += rate * seconds
				snapshot.Nodes = append(snapshot.Nodes, server)
			}
		}
		snapshot.Links, snapshot.Releases = traffic.GetLinks(), []*trackerpb.ReleaseTraffic{traffic}
		snapshot.State.Limits.SiteLinkBitsPerSecond = 1500e6
		return snapshot
	}
	source := newMockSource(
		withAction(buildSnapshot(record.Channel{Active: previous}, 0), record.ActionLimit),
		withAction(buildSnapshot(record.Channel{Active: next}, 0), record.ActionPublish),
	)
	for seconds := int64(3); seconds <= 120; seconds += 3 {
		source.now = source.now.Add(2 * time.Second)
		source.setSnapshot(buildSnapshot(record.Channel{Active: next}, seconds))
	}
	return source
}
