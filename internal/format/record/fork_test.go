package record

import (
	"crypto/sha256"
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"rackswarm/internal/format/credentials"
	"rackswarm/internal/format/credentials/credentialstest"
)

// signChild returns a child of parent, to which it applies changes. A first record has the group with ID 1.
func signChild(t *testing.T, operator *credentials.Credentials, parent *Record, changes ...func(*State)) *Record {
	t.Helper()
	state, err := DeriveChild(operator, parent)
	require.NoError(t, err)
	if !parent.HasGroup() {
		state.Action, state.Trackers = ActionFormGroup, TrackerGroup{ID: 1, Addresses: []string{"ams:7070"}}
	} else {
		state.Action = ActionLimit
	}
	for _, change := range changes {
		change(&state)
	}
	return signState(t, operator, state)
}

// startEpoch returns the change that recovers the group with groupID from parents.
func startEpoch(groupID uint64, parents ...*Record) func(*State) {
	return func(state *State) {
		state.Action, state.Trackers.ID, state.Lineage = ActionRecoverGroup, groupID, NewLineage(parents...)
		state.Position.Epoch, state.Position.Sequence = state.Position.Epoch+1, 1
	}
}

// commitRelease returns the change that activates a release called name.
func commitRelease(name string) func(*State) {
	return func(state *State) {
		release, channel := buildRelease(name, 0), state.GetChannel(DefaultChannel)
		release.Position = state.Position
		channel.Active, channel.Recent = release, append([]Release{*release}, channel.Recent...)
		state.Channels[DefaultChannel], state.Names = channel, state.Names.Bind(DefaultChannel, *release)
	}
}

// omitLineage gives a state the fields of version 2.
func omitLineage(state *State) { state.Lineage = nil }

func TestLedgerAdoptsOnlyDescendants(t *testing.T) {
	fleet := credentialstest.NewFleet(t)
	operator := fleet.Operator
	root := signChild(t, operator, nil)
	own, other := signChild(t, operator, root), signChild(t, operator, root)
	for name, conflicting := range map[string]*Record{
		"sibling":                 other,
		"grandchild of a sibling": signChild(t, operator, signChild(t, operator, other)),
		"recovery of an ancestor": signChild(t, operator, root, startEpoch(2, root)),
		"rotation of an ancestor": signChild(t, issueOperator(t, fleet, 2), root),
		"new group, same address": signChild(t, operator, nil, func(state *State) { state.Trackers.ID = 2 }),
	} {
		t.Run(name, func(t *testing.T) {
			node := fleet.LoadNode(t)
			ledger := openLedger(t, t.TempDir(), node)
			requireAccept(t, ledger, own, true)
			_, err := ledger.Accept(conflicting.Envelope)
			require.ErrorIs(t, err, ErrForked)
			require.Equal(t, []*Record{conflicting, own}, append(ledger.ListForks(), ledger.GetNewest()))
			require.NoError(t, node.CheckNotRevoked(operator.GetIdentity()))

			newKey := issueOperator(t, fleet, 2)
			merged := signChild(t, newKey, conflicting, startEpoch(3, own, conflicting))
			requireAccept(t, ledger, signChild(t, newKey, signChild(t, newKey, merged)), true)
			requireAccept(t, ledger, conflicting, false)
			require.Empty(t, ledger.ListForks())
		})
	}
}

func TestLedgerIgnoresAnotherFleetWithTheSameReleases(t *testing.T) {
	fleet := credentialstest.NewFleet(t)
	for name, setVersion := range map[string]func(*State){"version 2": omitLineage, "version 3": func(*State) {}} {
		production := signChild(t, fleet.Operator, signChild(t, fleet.Operator, nil), commitRelease("v1"), setVersion)
		staging := signChild(t, fleet.Operator, nil, func(state *State) { state.Trackers = TrackerGroup{ID: 2, Addresses: []string{"staging:7070"}} })
		staging = signChild(t, fleet.Operator, staging, startEpoch(3, staging), setVersion)
		staging = signChild(t, fleet.Operator, staging, commitRelease("v1"), setVersion)
		ledger := openLedger(t, t.TempDir(), fleet.Node)
		requireAccept(t, ledger, production, true)
		_, err := ledger.Accept(staging.Envelope)
		require.ErrorIs(t, err, ErrOtherFleet, name)
		require.Empty(t, ledger.ListForks(), name)
	}
}

func TestVersion2RecordsAreOrderedAcrossARecovery(t *testing.T) {
	operator := credentialstest.NewFleet(t).Operator
	common := signChild(t, operator, signChild(t, operator, nil), commitRelease("v1"), omitLineage)
	lost := signChild(t, operator, common, commitRelease("fix"), omitLineage)
	newest := signChild(t, operator, common, startEpoch(2), omitLineage)
	newest = signChild(t, operator, newest, commitRelease("v2"), omitLineage)
	for _, descendant := range []*Record{newest, signChild(t, operator, newest)} {
		require.True(t, descendant.Includes(common))
		require.True(t, descendant.ConflictsWith(lost))
	}
}

// deriveUnsigned returns a record at position that continues parents.
func deriveUnsigned(position Position, groupID uint64, parents ...*Record) *Record {
	state := parents[0].GetState().Clone()
	state.Position, state.ParentDigest, state.Lineage, state.Trackers.ID = position, parents[0].GetDigest(), NewLineage(parents...), groupID
	return &Record{State: state, Digest: sha256.Sum256(fmt.Append(nil, position, position.Nonce))}
}

func TestIncludesEqualsTheTrueAncestry(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		records := []*Record{deriveUnsigned(Position{Generation: 1, Sequence: 1}, 1, nil)}
		ancestors := map[*Record]map[*Record]bool{records[0]: {records[0]: true}}
		for nonce := range uint64(30) {
			parents := ListHeads(rapid.SliceOfN(rapid.SampledFrom(records), 1, 2).Draw(t, "parents")...)
			position, groupID := parents[0].State.Position, parents[0].State.Trackers.ID
			position.Sequence, position.Nonce = position.Sequence+1, nonce+1
			if kind := rapid.IntRange(0, 9).Draw(t, "kind"); kind == 8 || len(parents) > 1 {
				position.Epoch, position.Sequence, groupID = position.Epoch+1, 1, nonce+2
			} else if kind == 9 {
				position.Generation, position.Epoch, position.Sequence = position.Generation+1, 0, 1
			}
			child := deriveUnsigned(position, groupID, parents...)
			records, ancestors[child] = append(records, child), map[*Record]bool{child: true}
			for _, other := range records {
				for _, parent := range parents {
					ancestors[child][other] = ancestors[child][other] || ancestors[parent][other]
				}
				require.Equal(t, ancestors[child][other], child.Includes(other))
				require.Equal(t, child == other, other.Includes(child))
			}
		}
	})
}

// appendRecords returns the last of count unsigned records with action that follow parent.
func appendRecords(parent *Record, action Action, count int) *Record {
	for range count {
		parent = deriveUnsigned(Position{Generation: 1, Sequence: parent.State.Position.Sequence + 1}, 1, parent)
		parent.State.Action = action
	}
	return parent
}

func TestForkIsDetectedAfterAnyNumberOfRecords(t *testing.T) {
	operator := credentialstest.NewFleet(t).Operator
	common := signChild(t, operator, signChild(t, operator, nil), commitRelease("v1"))
	lost := signChild(t, operator, common, func(state *State) { state.Limits.IsPaused = true })
	ancestor := appendRecords(signChild(t, operator, common), ActionRenew, 3)
	newest := appendRecords(appendRecords(ancestor, ActionRenew, 2*MaxCommandCount), ActionLimit, 3*MaxAncestorCount)
	require.True(t, newest.Includes(common))
	require.True(t, newest.Includes(ancestor))
	for _, descendant := range []*Record{newest, appendRecords(newest, ActionLimit, MaxCommandCount)} {
		require.True(t, descendant.ConflictsWith(lost))
		require.True(t, descendant.ConflictsWith(appendRecords(lost, ActionRenew, 3)))
		require.Len(t, descendant.State.Lineage[0].DigestPrefixes, 1+MaxAncestorCount)
		require.LessOrEqual(t, len(descendant.State.Lineage[0].CommandPrefixes), MaxCommandCount)
	}
}

func TestVersion2ForkWithAnotherChannelIsNoAncestor(t *testing.T) {
	operator := credentialstest.NewFleet(t).Operator
	common := signChild(t, operator, nil)
	lost := signChild(t, operator, common, commitRelease("fix"), omitLineage)
	require.True(t, appendRecords(common, ActionLimit, 2*MaxAncestorCount).ConflictsWith(lost))
}

func TestAddAncestorFillsGapsExceptWithACompetitor(t *testing.T) {
	fleet, directory := credentialstest.NewFleet(t), t.TempDir()
	chain := []*Record{signAt(t, fleet.Operator, 1), signAt(t, fleet.Operator, 100)}
	for range 3 {
		chain = append(chain, signChild(t, fleet.Operator, chain[len(chain)-1]))
	}
	ledger := openLedger(t, directory, fleet.Node)
	requireAccept(t, ledger, chain[2], true)
	requireAccept(t, ledger, chain[4], true)
	gap, hasGap := ledger.FindGap()
	require.True(t, hasGap)
	require.Equal(t, chain[4].State.Position, gap)

	competitor := signChild(t, fleet.Operator, chain[2])
	for _, ancestor := range []*Record{competitor, chain[3], chain[2], chain[1], chain[0]} {
		require.NoError(t, ledger.AddAncestors(t.Context(), [][]byte{ancestor.Envelope}))
	}
	require.Equal(t, chain, openLedger(t, directory, fleet.Node).ListHistory())
}

func TestRenewalsDisplaceNoCommandFromTheHistory(t *testing.T) {
	fleet := credentialstest.NewFleet(t)
	ledger, first := openLedger(t, t.TempDir(), fleet.Node), signChild(t, fleet.Operator, nil)
	requireAccept(t, ledger, first, true)
	for range MaxHistoryCount + 3 {
		requireAccept(t, ledger, signChild(t, fleet.Operator, ledger.GetNewest(), func(state *State) { state.Action = ActionRenew }), true)
	}
	require.Len(t, ledger.ListHistory(), MaxHistoryCount)
	require.Equal(t, first, ledger.ListHistory()[0])
}

func TestOnlyTheKeyOfTheLastRotationSigns(t *testing.T) {
	fleet := credentialstest.NewFleet(t)
	root := signChild(t, fleet.Operator, nil)
	current := credentials.Identity{Role: credentials.RoleOperator, Generation: 2, KeyID: root.GenerateKeyID()}
	rotation := signChild(t, fleet.Issue(t, current), root)
	require.NoError(t, rotation.CheckChildSigner(current))
	require.NoError(t, rotation.CheckChildSigner(credentials.Identity{Generation: 3, KeyID: rotation.GenerateKeyID()}))
	for _, earlier := range []credentials.Identity{
		{Generation: 1}, {Generation: 2}, {Generation: 3}, {Generation: 3, KeyID: "of another fleet"}, {Generation: 2, KeyID: root.GenerateKeyID()},
	} {
		require.ErrorIs(t, rotation.CheckChildSigner(earlier), credentials.ErrRevoked)
	}
	require.ErrorIs(t, root.CheckChildSigner(credentials.Identity{Generation: 2}), credentials.ErrRevoked)
}
