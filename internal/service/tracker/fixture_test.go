package tracker

import (
	"cmp"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"rackswarm/internal/core/membership"
	"rackswarm/internal/format/credentials"
	"rackswarm/internal/format/credentials/credentialstest"
	"rackswarm/internal/format/record"
	"rackswarm/internal/format/topology"
	"rackswarm/internal/format/trackerpb"
	"rackswarm/internal/service/transport"
)

// fixture drives a Tracker without sockets or goroutines, in the virtual time of synctest.
type fixture struct {
	*Tracker

	t          testing.TB
	fleet      *credentialstest.Fleet
	ownAddress string // at which a probe reaches the tracker; "production:7070" if empty
	directory  string
	peers      []*fakeNode // connected
}

// fakeNode is the node side of the protocol.
type fakeNode struct {
	pinnedFleetName string
	identity        credentials.Identity

	member      topology.Member
	instanceID  uint64
	table       membership.Table
	records     []*record.Record // ascending
	details     *trackerpb.Details
	isSilent    bool
	expireAfter time.Duration

	session            *session
	isClosed           bool // by the tracker
	settings           *trackerpb.Settings
	receivedPosition   record.Position
	receivedEntryCount int
	uploadCount        int
	recordUploadCount  int
}

func newFixture(tb testing.TB) *fixture {
	tb.Helper()
	f := &fixture{t: tb, fleet: credentialstest.NewFleet(tb)}
	f.restart(tb.TempDir())
	return f
}

// restart replaces the tracker with one that uses directory, and disconnects every node.
func (f *fixture) restart(directory string) {
	ledger, err := record.OpenLedger(directory, f.fleet.Node)
	require.NoError(f.t, err)
	f.Tracker, err = New(Config{StateDirectory: directory, Credentials: f.fleet.Node, Ledger: ledger, Logger: slog.New(slog.DiscardHandler)})
	require.NoError(f.t, err)
	f.directory, f.peers = directory, nil
}

func newFakeNode(name, address string) *fakeNode {
	return &fakeNode{
		member:     topology.Member{Location: topology.Location{Site: "ams", Rack: "r1"}, Name: name, Address: address},
		instanceID: rand.Uint64(),
		details:    &trackerpb.Details{Channels: []*trackerpb.ChannelDetails{{Name: record.DefaultChannel}}},
	}
}

// startFleet connects nodeCount new nodes, and returns once the tracker has caught up.
func (f *fixture) startFleet(nodeCount int) []*fakeNode {
	nodes := make([]*fakeNode, nodeCount)
	for index := range nodes {
		nodes[index] = newFakeNode(fmt.Sprintf("node-%03d", index), fmt.Sprintf("192.0.2.1:%d", 1000+index))
	}
	f.connect(nodes...)
	f.advance(minCatchUpTime)
	require.NoError(f.t, f.CheckReadiness())
	return nodes
}

func (n *fakeNode) buildReport() *trackerpb.NodeMessage {
	inventory := &trackerpb.Inventory{MembershipDigest: n.table.GetDigest()}
	if len(n.records) > 0 {
		inventory.RecordPosition = record.EncodePosition(n.records[len(n.records)-1].State.Position)
	}
	return &trackerpb.NodeMessage{Inventory: inventory, Details: n.details}
}

func (n *fakeNode) buildHello() *trackerpb.NodeMessage {
	message := n.buildReport()
	message.Hello = &trackerpb.Hello{Member: trackerpb.NewMember(n.member), InstanceId: n.instanceID, PinnedFleetName: n.pinnedFleetName}
	message.Hello.Member.ExpireAfterMilliseconds = uint64(n.expireAfter.Milliseconds())
	return message
}

func (f *fixture) connect(nodes ...*fakeNode) {
	for _, peer := range nodes {
		opened, err := f.handleHello(peer.identity, peer.buildHello(), func() { peer.isClosed = true }, time.Now())
		require.NoError(f.t, err)
		peer.session, peer.isClosed, peer.receivedEntryCount, peer.uploadCount = opened, false, 0, 0
		f.peers = append(f.peers, peer)
	}
}

func (f *fixture) disconnect(peer *fakeNode) {
	f.closeSession(peer.session)
	peer.session = nil
}

// advance runs the reconciler and the nodes for duration.
func (f *fixture) advance(duration time.Duration) {
	for end := time.Now().Add(duration); time.Now().Before(end); {
		time.Sleep(reconcileInterval)
		f.updateOwnAddresses(func(address string) bool { return address == cmp.Or(f.ownAddress, "production:7070") })
		f.reconcile(time.Now())
		for _, peer := range f.peers {
			if peer.session != nil && !peer.isSilent {
				f.exchangeMessages(peer)
			}
		}
	}
}

func (f *fixture) exchangeMessages(peer *fakeNode) {
	message, err := f.takeMessage(peer.session)
	require.NoError(f.t, err)
	entries, err := message.DecodeMembership(transport.DecodeMessage)
	require.NoError(f.t, err)
	require.NoError(f.t, peer.table.Merge(entries))
	peer.receivedEntryCount += len(entries.GetMembers())
	encoded := message.GetRecordPatch()
	if compressed := message.GetCompressedEnvelope(); compressed != nil {
		encoded, err = trackerpb.DecompressEnvelope(compressed)
		require.NoError(f.t, err)
	}
	if encoded != nil {
		received, err := f.ledger.Verify(encoded)
		require.NoError(f.t, err)
		if peer.receivedPosition = received.State.Position; len(peer.records) == 0 || received.Includes(peer.records[len(peer.records)-1]) {
			peer.records = append(peer.records, received)
		}
	}
	response := peer.buildReport()
	if message.GetSettings() != nil {
		peer.settings, response.ProbeNumber = message.GetSettings(), message.GetSettings().GetProbeNumber()
	}
	if message.GetIsMembershipRequested() {
		response.Membership = peer.table.ListChanges(0)
		peer.uploadCount++
	}
	if message.GetRecordsRequest() != nil {
		peer.recordUploadCount++
		for _, held := range peer.records {
			response.Envelopes = append(response.Envelopes, held.Envelope)
		}
	}
	require.NoError(f.t, f.handleMessage(peer.session, response, time.Now()))
	if len(response.GetEnvelopes()) > 0 {
		f.reconcile(time.Now())
	}
	for len(f.adoptions) > 0 {
		f.storeAdopted(<-f.adoptions)
		f.reconcile(time.Now())
	}
	for len(f.histories) > 0 {
		f.storeAncestors(f.t.Context(), <-f.histories)
	}
}

// runCommand stores a record of a group without effect, as the log does, and sends it to the nodes.
func (f *fixture) runCommand() *record.Record {
	next, err := record.DeriveChild(f.fleet.Operator, f.ledger.GetNewest())
	require.NoError(f.t, err)
	next.Action, next.Trackers = record.ActionConfirm, record.TrackerGroup{ID: 1, Addresses: []string{"production:7070"}}
	committed := f.submit(next)
	f.advance(time.Second)
	return committed
}

// submit signs and accepts state as the next record.
func (f *fixture) submit(state record.State) *record.Record {
	var err error
	state.Position, err = record.ComputeNextPosition(f.fleet.Operator, f.ledger.GetNewestPosition())
	require.NoError(f.t, err)
	signed, err := record.Sign(f.fleet.Operator, state)
	require.NoError(f.t, err)
	_, err = f.ledger.Accept(signed.Envelope)
	require.NoError(f.t, err)
	return signed
}

func (f *fixture) publish(name string) *record.Record {
	return f.submit(record.State{Action: record.ActionPublish, Channels: map[string]record.Channel{record.DefaultChannel: {Active: newRelease(name)}}})
}

func newRelease(name string) *record.Release {
	return &record.Release{Name: name, ManifestSize: 1, SizeBytes: 1000}
}

func (f *fixture) remove(name string) trackerpb.RemoveNodeResponse_Outcome {
	if f.ledger.GetNewest().HasGroup() { // The fixture runs no log.
		return f.addTombstone(name, false)
	}
	response, err := f.removeNodes(f.t.Context(), &trackerpb.RemoveNodeRequest{Names: []string{name}})
	require.NoError(f.t, err)
	return response.GetOutcomes()[0]
}

// listStates returns "NAME@ADDRESS STATE" for each server.
func (f *fixture) listStates() []string {
	var states []string
	for _, server := range f.getStatus().Servers {
		states = append(states, fmt.Sprintf("%s@%s %s", server.Name, server.Address, server.State))
	}
	return states
}

func sumOver(nodes []*fakeNode, getValue func(*fakeNode) int) (sum int) {
	for _, peer := range nodes {
		sum += getValue(peer)
	}
	return sum
}
