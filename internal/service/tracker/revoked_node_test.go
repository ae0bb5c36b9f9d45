package tracker

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"rackswarm/internal/format/credentials"
	"rackswarm/internal/format/record"
)

// revokeAndRemove commits the revocation of peer, which keeps running without that record, and then its removal.
func (f *fixture) revokeAndRemove(peer *fakeNode) {
	f.disconnect(peer)
	f.advance(time.Minute)
	next, err := record.DeriveChild(f.fleet.Operator, f.ledger.GetNewest())
	require.NoError(f.t, err)
	next.Action = record.ActionRevoke
	next.RevocationList, err = f.fleet.Authority.ExtendRevocationList([]string{peer.identity.Serial})
	require.NoError(f.t, err)
	f.submit(next)
	f.remove(peer.member.Name)
	next, err = record.DeriveChild(f.fleet.Operator, f.ledger.GetNewest())
	require.NoError(f.t, err)
	next.Action, next.RemovedNames = record.ActionRemoveNode, []string{peer.member.Name}
	f.submit(next)
	f.advance(time.Second)
	require.True(f.t, f.replica.IsRemoved(peer.member.Name))
}

// restartEmptied replaces the tracker with one that has an empty disk, and knows no revocation.
func (f *fixture) restartEmptied() {
	f.fleet.Node = f.fleet.LoadNode(f.t)
	f.restart(f.t.TempDir())
}

func TestRevokedNodeOverridesNoTombstoneAtAnEmptiedTracker(t *testing.T) {
	for name, isRecordStoredFirst := range map[string]bool{"the table arrives first": false, "the record arrives first": true} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				f := newFixture(t)
				revoked := newFakeNode("revoked", "192.0.2.2:1")
				revoked.identity = f.fleet.Issue(t, credentials.Identity{Role: credentials.RoleNode, Name: "revoked"}).GetIdentity()
				f.connect(revoked)
				remaining := f.startFleet(1)[0]
				f.runCommand()
				f.revokeAndRemove(revoked)
				revocation := f.ledger.GetNewest()

				f.restartEmptied()
				f.connect(revoked)
				f.advance(time.Minute)
				require.Len(t, f.replica.ListMembers(), 2)
				if isRecordStoredFirst { // The session outlasts its socket.
					f.storeAdopted(revocation)
				}
				f.connect(remaining)
				upload := remaining.buildReport()
				upload.Envelopes = [][]byte{revocation.Envelope}
				require.NoError(t, f.handleMessage(remaining.session, upload, time.Now()))
				f.reconcileAdmissions(time.Now())
				table := remaining.buildReport()
				table.Membership = remaining.table.ListChanges(0)
				require.NoError(t, f.handleMessage(remaining.session, table, time.Now()))
				require.True(t, f.replica.IsRemoved("revoked"))
				f.reconcile(time.Now())
				require.True(t, f.replica.IsRemoved("revoked"), "the session of the revoked node has added it again")
			})
		})
	}
}

func TestRestartedRevokedNodeOverridesNoTombstoneAtAnEmptiedTracker(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t)
		revoked := newFakeNode("revoked", "192.0.2.2:1")
		revoked.identity = f.fleet.Issue(t, credentials.Identity{Role: credentials.RoleNode, Name: "revoked"}).GetIdentity()
		f.connect(revoked)
		remaining := f.startFleet(1)[0]
		f.runCommand()
		f.revokeAndRemove(revoked)
		revocation := f.ledger.GetNewest()

		f.restartEmptied()
		f.connect(revoked)
		f.advance(time.Minute)
		f.depart(revoked)
		f.advance(time.Second)
		f.connect(revoked)
		f.advance(time.Second)
		f.storeAdopted(revocation)
		require.True(t, remaining.table.IsRemoved("revoked"))
		f.connect(remaining)
		f.disconnect(revoked)
		f.advance(time.Minute)
		require.Equal(t, f.replica.GetDigest(), remaining.table.GetDigest(), "the tables have not been merged")
		require.True(t, f.replica.IsRemoved("revoked"))
	})
}
