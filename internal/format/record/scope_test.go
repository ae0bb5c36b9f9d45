package record

import (
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/encoding/protowire"

	"rackswarm/internal/format/credentials"
	"rackswarm/internal/format/credentials/credentialstest"
	"rackswarm/internal/format/record/recordpb"
)

// scopedFleet has the history first (by the operator), then second (by the publisher of "tts").
type scopedFleet struct {
	*credentialstest.Fleet

	t             testing.TB
	asr, tts      *credentials.Credentials
	first, second *Record
}

func newScopedFleet(tb testing.TB) *scopedFleet {
	tb.Helper()
	f := &scopedFleet{Fleet: credentialstest.NewFleet(tb), t: tb}
	f.asr = f.Issue(tb, credentials.Identity{Role: credentials.RolePublisher, Name: "ci", Generation: 1, Channel: "asr"})
	f.tts = f.Issue(tb, credentials.Identity{Role: credentials.RolePublisher, Name: "ci", Generation: 1, Channel: "tts"})
	f.first = f.mustSign(f.Operator, nil, func(next *State) {
		publishInChannel("llm", "v1")(next)
		next.FleetName, next.Trackers = "test", TrackerGroup{ID: 1, Addresses: []string{"tracker:1"}}
	})
	f.second = f.mustSign(f.tts, f.first, publishInChannel("tts", "v2"))
	return f
}

func publishInChannel(channel, name string) func(*State) {
	return func(next *State) {
		release := buildRelease(name, 0)
		release.Position, next.Action, next.ActionChannel = next.Position, ActionPublish, channel
		next.Channels[channel], next.Names = Channel{Active: release, Recent: []Release{*release}}, next.Names.Bind(channel, *release)
	}
}

func (f *scopedFleet) deriveState(signer *credentials.Credentials, parent *Record, changes ...func(*State)) State {
	next, err := DeriveChild(signer, parent)
	require.NoError(f.t, err)
	for _, change := range changes {
		change(&next)
	}
	return next
}

func (f *scopedFleet) mustSign(signer *credentials.Credentials, parent *Record, changes ...func(*State)) *Record {
	child, err := SignChild(signer, parent, f.deriveState(signer, parent, changes...))
	require.NoError(f.t, err)
	return child
}

// acceptInOrder gives records to a new node, and returns the error of the last.
func (f *scopedFleet) acceptInOrder(records ...*Record) error {
	ledger, err := OpenLedger(f.t.TempDir(), f.LoadNode(f.t))
	for _, added := range records {
		require.NoError(f.t, err)
		_, err = ledger.Accept(added.Envelope)
		require.Equal(f.t, err == nil, ledger.GetNewest().GetDigest() == added.Digest)
	}
	return err
}

func TestPublisherRecordIsAcceptedWithAnyPartOfItsHistory(t *testing.T) {
	f := newScopedFleet(t)
	third := f.mustSign(f.asr, f.second, publishInChannel("asr", "v3"))
	for _, history := range [][]*Record{{third}, {f.first, third}, {f.first, f.second, third}} {
		require.NoError(t, f.acceptInOrder(history...))
	}
}

func TestPublisherRecordOutsideItsChannelIsInvalidWithoutHistory(t *testing.T) {
	f := newScopedFleet(t)
	key, err := f.asr.GetSigningKey()
	require.NoError(t, err)
	for name, change := range map[string]func(*recordpb.State){
		"none":                func(*recordpb.State) {},
		"pause":               func(m *recordpb.State) { m.Limits.IsPaused = true },
		"cordon":              func(m *recordpb.State) { m.CordonedNames = []string{"a"} },
		"trackers":            func(m *recordpb.State) { m.Trackers.Addresses = []string{"other:1"} },
		"epoch":               func(m *recordpb.State) { m.Position.Epoch++ },
		"action":              func(m *recordpb.State) { m.Action = string(ActionRecoverGroup) },
		"operator's channel":  func(m *recordpb.State) { m.Channels[1].Active.Name = "other" },
		"publisher's channel": func(m *recordpb.State) { m.Channels[2].Active.Name = "other" },
		"removed channel":     func(m *recordpb.State) { m.Channels = m.GetChannels()[:2] },
		"future field": func(m *recordpb.State) {
			m.ProtoReflect().SetUnknown(protowire.AppendVarint(protowire.AppendTag(nil, 999, protowire.VarintType), 1))
		},
	} {
		// The key also attests the changed part itself, in place of its proper signer.
		for _, claimed := range []credentials.Identity{key.Identity, f.tts.GetIdentity(), f.Operator.GetIdentity()} {
			message := encodeState(f.deriveState(f.asr, f.second, publishInChannel("asr", "v3")), key.Certificate)
			change(message)
			require.NoError(t, addAttestations(message, credentials.SigningKey{PrivateKey: key.PrivateKey, Certificate: key.Certificate, Identity: claimed}, f.second))
			substitute := message.GetAttestations()[claimed.Channel]
			require.NoError(t, addAttestations(message, key, f.second))
			message.Attestations[claimed.Channel] = substitute
			envelope, err := signPayload(key.PrivateKey, message)
			require.NoError(t, err)
			if _, err = Verify(f.Operator, envelope); name == "none" && claimed == key.Identity {
				require.NoError(t, err)
			} else {
				require.ErrorIs(t, err, ErrOutOfScope, "%s, attested as %q", name, claimed.Channel)
			}
		}
	}
}

func TestPublisherCannotRevertACommandWithAnOldAttestation(t *testing.T) {
	f := newScopedFleet(t)
	reserveName := func(next *State) {
		channel := next.Channels["llm"]
		channel.Publications = []Publication{{ReleaseName: "v9", Position: next.Position, RenewedPosition: next.Position}}
		next.Action, next.ActionChannel, next.Channels["llm"] = ActionReserve, "llm", channel
	}
	paused := f.mustSign(f.Operator, f.second, func(next *State) { next.Action, next.Limits.IsPaused = ActionPause, true })
	for _, newest := range []*Record{f.second, paused, f.mustSign(f.Operator, paused, reserveName)} {
		skipped := f.mustSign(f.asr, newest, publishInChannel("asr", "v3"))
		replay, err := SignChild(f.asr, f.first, f.deriveState(f.asr, skipped, publishInChannel("asr", "v4"), func(next *State) {
			next.Limits, next.Channels["llm"] = Limits{}, f.first.State.Channels["llm"]
			delete(next.Channels, "tts")
		}))
		require.NoError(t, err)
		require.ErrorIs(t, f.acceptInOrder(newest, replay), ErrForked, newest.Describe())
	}
	lost := f.mustSign(f.Operator, f.mustSign(f.Operator, f.second, reserveName), reserveName)
	for _, parent := range []*Record{f.second, paused} {
		require.NoError(t, f.acceptInOrder(lost, f.mustSign(f.asr, parent, publishInChannel("asr", "v3"))), "only provisional records are lost")
	}
}

func TestPublisherRecordIsCheckedAgainstItsParent(t *testing.T) {
	f := newScopedFleet(t)
	for name, change := range map[string]func(*State){
		"sequence":     func(next *State) { next.Position.Sequence += 1 << 60 },
		"lineage":      func(next *State) { next.Lineage = nil },
		"added name":   func(next *State) { next.Names = next.Names.MarkSuperseded("llm", "v2") },
		"removed name": func(next *State) { next.Names = next.Names[nameEntrySize:] },
		"release ID":   func(next *State) { next.Channels["asr"].Active.DraftDigest = next.Channels["llm"].Active.GetID() },
	} {
		require.ErrorIs(t, f.acceptInOrder(f.second, f.mustSign(f.asr, f.second, publishInChannel("asr", "v3"), change)), ErrOutOfScope, name)
	}
}

func TestRevokedPublisherSignsNoValidRecord(t *testing.T) {
	f := newScopedFleet(t)
	list, err := f.Authority.ExtendRevocationList([]string{f.tts.GetIdentity().Serial})
	require.NoError(t, err)
	revocation := f.mustSign(f.Operator, f.second, func(next *State) { next.Action, next.RevocationList = ActionRevoke, list })
	_, err = SignChild(f.tts, revocation, f.deriveState(f.tts, revocation, publishInChannel("tts", "v3")))
	require.ErrorIs(t, err, credentials.ErrRevoked)
	require.NoError(t, f.acceptInOrder(revocation, f.mustSign(f.asr, revocation, publishInChannel("asr", "v3"))))
}
