package order

import (
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"rackswarm/internal/core/consensus/consensuspb"
	"rackswarm/internal/format/credentials"
	"rackswarm/internal/format/record"
	"rackswarm/internal/format/topology"
	"rackswarm/internal/format/trackerpb"
	"rackswarm/internal/service/agent"
	"rackswarm/internal/service/agent/agentpb"
	"rackswarm/internal/service/trackerclient"
	"rackswarm/internal/service/transport"
)

// isolatedSite has missed the rotation that replaced key.
type isolatedSite struct {
	*fleet

	tracker, origin, server *node
	key                     *credentials.Credentials
	dialer                  *transport.Dialer
	committed               *record.Record
}

func startIsolatedSite(t *testing.T) *isolatedSite {
	t.Helper()
	f := startFleet(t, threeTrackers)
	f.waitForMembers(f.trackers...)
	key, err := credentials.Load(f.copyCredentials()[1])
	require.NoError(t, err)
	site := &isolatedSite{fleet: f, tracker: f.trackers[2], origin: f.origins[0], server: f.agents[2], key: key, dialer: transport.NewDialer(key, transport.Options{})}
	t.Cleanup(site.dialer.Close)
	f.publish(0, "v2", "--wait").RequireSuccess(t)
	head, err := trackerclient.NewClient([]string{site.tracker.address}, site.dialer).GetConfirmedHead(t.Context())
	require.NoError(t, err)
	site.committed = head.Newest
	site.tracker.Stop()
	killNodes(site.origin, site.server)
	f.waitForStatus("1 unreachable")
	f.runCommand(0, "rotate-key").RequireSuccess(t)
	killNodes(f.trackers[:2]...)
	killNodes(f.origins[1:]...)
	killNodes(f.agents[:2]...)
	startNodes(site.tracker, site.origin, site.server)
	f.waitForStatus("no majority")
	return site
}

// signChild signs a child of parent with the replaced key. A group other than the zero value replaces that of parent.
func (s *isolatedSite) signChild(parent *record.Record, action record.Action, group record.TrackerGroup) *record.Record {
	return s.signEditedChild(s.key, parent, func(next *record.State) {
		if next.Action = action; group.ID != 0 {
			next.Trackers = group
		}
		if action == record.ActionRecoverGroup {
			next.Position.Epoch, next.Position.Sequence = next.Position.Epoch+1, 1
		}
	})
}

func (s *isolatedSite) callNode(target *node, path string, request proto.Message) error {
	return s.dialer.Call(s.tb.Context(), target.address, path, request, &trackerpb.Empty{}, trackerpb.MaxMessageSize)
}

func (s *isolatedSite) submitRecord(parent, child *record.Record) error {
	return s.callNode(s.tracker, trackerpb.PathSubmit,
		&trackerpb.SubmitRequest{Envelope: child.Envelope, ParentEnvelope: parent.Envelope, TrackerAddress: s.tracker.address, IsProvisional: true})
}

// openSession returns nil if the tracker answers a hello, after which it would request the caller's records.
func (s *isolatedSite) openSession() error {
	conn, err := s.dialer.DialStream(s.tb.Context(), s.tracker.address, trackerpb.StreamProtocol)
	require.NoError(s.tb, err)
	defer conn.Close()
	member := topology.Member{Location: topology.Location{Site: "ams", Rack: "r1"}, Name: "operator", Address: "127.0.0.1:1"}
	if err := conn.WriteMessage(&trackerpb.NodeMessage{Hello: &trackerpb.Hello{Member: trackerpb.NewMember(member)}}); err != nil {
		return err
	}
	return conn.ReadMessage(&trackerpb.TrackerMessage{}, trackerpb.MaxMessageSize)
}

func TestNodeRefusesARecordThatNoTrackerHasCommitted(t *testing.T) {
	t.Parallel()
	site := startIsolatedSite(t)
	groupID, addresses := site.committed.State.Trackers.ID, []string{site.tracker.address}
	newGroup := record.TrackerGroup{ID: groupID + 1, Addresses: addresses}
	// After this record, the site's tracker would be a majority.
	uncommitted := site.signChild(site.committed, record.ActionRemoveTracker, record.TrackerGroup{ID: groupID, Addresses: addresses})

	expected := credentials.ErrOperator.Error()
	require.ErrorContains(t, site.callNode(site.server, agent.GossipPath, &agentpb.GossipRequest{Envelope: uncommitted.Envelope}), expected)
	require.ErrorContains(t, site.callNode(site.tracker, trackerpb.PathPoll, &consensuspb.PollRequest{}), expected)
	require.Error(t, site.openSession())
	site.tracker.WaitForStderr(expected)
	require.ErrorContains(t, site.callNode(site.tracker, trackerpb.PathAdopt, &trackerpb.Records{Envelopes: [][]byte{uncommitted.Envelope}}), "no node or tracker")
	require.Error(t, site.submitRecord(uncommitted, site.signChild(uncommitted, record.ActionConfirm, record.TrackerGroup{})))
	require.ErrorContains(t, site.submitRecord(uncommitted, site.signChild(uncommitted, record.ActionRecoverGroup, newGroup)), "has not approved")
	require.ErrorContains(t, site.submitRecord(site.committed, site.signChild(site.committed, record.ActionConfirm, newGroup)), "is no recovery")

	for _, directory := range []string{site.getPath(site.tracker.name, "records"), site.getPath(site.origin.name, "state", "records"), site.getPath(site.server.name, "state", "records")} {
		history, err := record.ReadEntries(directory, site.key)
		require.NoError(t, err)
		require.NotEmpty(t, history, directory)
		require.True(t, site.committed.Includes(history[len(history)-1].Load()), directory)
	}
}
