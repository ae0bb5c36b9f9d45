package control

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"rackswarm/internal/core/consensus"
	"rackswarm/internal/core/consensus/consensuspb"
	"rackswarm/internal/core/consensus/consensustest"
	"rackswarm/internal/format/record"
)

const originName = "origin"

// voter is the part of an origin or a server that can fill a group of fewer than three trackers.
type voter struct {
	*host

	member consensustest.Member
	bootID uint64
}

// newMember returns the member of the tracker group that runs on owner. nodeName is empty for a tracker.
func (w *world) newMember(owner *host, address, nodeName string) consensustest.Member {
	return consensustest.Member{Address: address, NodeName: nodeName, MaxWriteTime: 5 * time.Millisecond, Environment: consensustest.Environment{
		GetTime: func() time.Time { return time.Unix(1e9, 0).Add(w.now) }, Records: w.records, Random: w.random,
		Schedule: func(delay time.Duration, run func()) { w.scheduleOn(owner, delay, run) },
		SendPacket: func(address string, deliver func(*consensustest.Member)) {
			receiver, member := w.findMember(address)
			w.sendPacket(owner, receiver, func() { deliver(member) })
		},
		OnRecord: func(committed *record.Record) { w.committed = record.SelectNewer(w.committed, committed) },
	}}
}

func (w *world) findMember(address string) (*host, *consensustest.Member) {
	for _, each := range w.trackers {
		if each.member.Address == address {
			return &each.host, &each.member
		}
	}
	found := w.voters[slices.IndexFunc(w.voters, func(each *voter) bool { return each.member.Address == address })]
	return found.host, &found.member
}

// addVoters adds an origin, and lets it and every server vote.
func (w *world) addVoters() {
	addVoter := func(owner *host, name string, bootID uint64) *voter {
		added := &voter{host: owner, member: w.newMember(owner, name+":7071", name)}
		w.voters = append(w.voters, added)
		added.startProcess(bootID)
		return added
	}
	addVoter(&host{}, originName, 1)
	for _, each := range w.servers {
		each.voter = addVoter(each.host, each.config.Self.Name, each.config.BootID)
	}
	w.repeatOn(&host{}, 250*time.Millisecond, func() {
		for _, each := range w.trackers {
			w.scheduleOn(&each.host, 0, each.collectVoters)
		}
	})
}

// startProcess follows the start of the host's process.
func (v *voter) startProcess(bootID uint64) {
	diskState := consensuspb.DiskState_DISK_STATE_INTACT
	if bootID != v.bootID {
		diskState = consensuspb.DiskState_DISK_STATE_UNVERIFIED
	}
	v.bootID = bootID
	v.member.Start(diskState)
}

// collectVoters passes the connected nodes to the log, and the newest record to them.
func (t *tracker) collectVoters() {
	nodes := consensus.Nodes{AreCollected: true}
	for index, each := range t.world.voters {
		if !each.isDown && each.side == t.side && each.pausedUntil <= t.world.now {
			each.member.AcceptRecord(t.member.Newest)
			nodes.Candidates = append(nodes.Candidates, consensus.Candidate{
				Name: each.member.NodeName, Address: each.member.Address, IsOrigin: each.member.NodeName == originName,
				InstanceID: uint64(index<<32 | each.startCount), HasLog: each.member.Replica.HasLog(),
			})
		}
	}
	t.member.Apply(func(now time.Time) { t.member.Replica.SetNodes(now, nodes) })
}

func TestHaltOutlastsTheDiskOfASoleTrackerAndAVotingCanary(t *testing.T) {
	w := formWorld(t, 1, 1, nil, 3, 8, 1).publishFirstRelease()
	soleTracker := w.trackers[0]
	listVoterNames := func() (names []string) {
		_, nodes := soleTracker.member.Replica.ListMembers()
		for _, each := range nodes {
			names = append(names, each.NodeName)
		}
		return names
	}
	require.Equal(t, []string{originName, canaryName}, listVoterNames())
	w.defects["v2"] = defect{kind: defectCrashesOnce, delay: time.Second}
	w.requireCommit(record.ActionDeploy, w.deployRelease("v2", newPlan(false)))
	w.waitUntil("a halt", func() bool { return w.findRollout("v2").IsHalted() })

	soleTracker.eraseDisk()
	soleTracker.startProcess()
	w.runFor(quiescenceTime)
	require.NoError(t, soleTracker.member.Replica.CheckAcceptsRecords())
	require.Equal(t, []string{canaryName}, w.listFailedNames())
	require.Equal(t, []string{canaryName}, w.listSwitchedNames())
}
