package record

import (
	"crypto/ed25519"
	"encoding/json"
	"fmt"
	"math"
	"os"
	"testing"
	"time"

	"github.com/secure-systems-lab/go-securesystemslib/dsse"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"

	"rackswarm/internal/format/credentials"
	"rackswarm/internal/format/credentials/credentialstest"
	"rackswarm/internal/format/manifest"
	"rackswarm/internal/format/record/recordpb"
	"rackswarm/internal/format/topology"
)

func buildRelease(name string, sequence uint64) *Release {
	return &Release{
		Name:           name,
		ManifestDigest: manifest.ComputeDigest([]byte(name)),
		ManifestSize:   2 << 20,
		SizeBytes:      60e9,
		PieceSize:      1 << 20,
		Position:       Position{Generation: 1, Sequence: sequence, Nonce: 7},
	}
}

// buildVersion1State returns the state of testdata/v1.record, but for FleetID and the upload.
func buildVersion1State() State {
	return State{
		Position:      Position{Generation: 1, Sequence: 9, Nonce: 7},
		Action:        ActionActivate,
		ActionChannel: DefaultChannel,
		Operator:      "zoë@build-1",
		CreatedAt:     time.Date(2027, 1, 7, 5, 0, 0, 0, time.UTC),
		Channels: map[string]Channel{DefaultChannel: {
			Active:   buildRelease("v41", 3),
			Staged:   buildRelease("v42", 6),
			Canaries: []Selector{{Site: "ams", Rack: "r1", Server: "ams-r1-07", Percent: 5}},
			Recent:   []Release{*buildRelease("v41", 3), *buildRelease("v40", 1)},
		}},
		Limits: Limits{IsPaused: true, RackIngressBitsPerSecond: 1, RackEgressBitsPerSecond: 2, SiteLinkBitsPerSecond: 3},
	}
}

// buildFullState sets every field but FleetID and RevocationList.
func buildFullState() State {
	state, rolledBack := buildVersion1State(), buildRelease("d7", 4)
	rolledBack.IsRollback, rolledBack.Delta = true, NewDelta(DeltaBase{BaseDigest: manifest.Digest{1}, MapDigest: manifest.Digest{2}, MapSize: 3})
	state.CordonedNames, state.Lineage = []string{"a", "b"}, Lineage{{GroupID: 4, Last: rolledBack.Position, DigestPrefixes: []uint32{1, 2}}}
	state.Position.Epoch, state.ParentDigest = 2, Digest{1}
	state.Names = state.Names.Bind("diarization", *rolledBack)
	state.Trackers = TrackerGroup{ID: 5, Addresses: []string{"ams:7070", "fra:7070"}}
	state.Channels["diarization"] = Channel{
		Active:              rolledBack,
		HaltClearedPosition: Position{Generation: 1, Sequence: 5},
	}
	return state
}

func signState(tb testing.TB, operator *credentials.Credentials, state State) *Record {
	tb.Helper()
	signed, err := Sign(operator, state)
	require.NoError(tb, err)
	return signed
}

func issueOperator(tb testing.TB, fleet *credentialstest.Fleet, generation uint64) *credentials.Credentials {
	tb.Helper()
	return fleet.Issue(tb, credentials.Identity{Role: credentials.RoleOperator, Generation: generation})
}

func TestVerifyReturnsTheSignedState(t *testing.T) {
	fleet := credentialstest.NewFleet(t)
	expected := buildFullState()
	var err error
	expected.RevocationList, err = fleet.Authority.ExtendRevocationList([]string{"1f"})
	require.NoError(t, err)

	actual, err := Verify(fleet.Node, signState(t, fleet.Operator, expected).Envelope)
	require.NoError(t, err)
	expected.FleetID = fleet.Node.GetFleetID()
	require.Equal(t, expected, actual.State)
	require.Equal(t, []string{"1f"}, actual.RevokedSerials)
	require.Equal(t, fleet.Operator.GetIdentity(), actual.Signer)
}

func TestVerifyReadsVersion1Fixture(t *testing.T) {
	node, err := credentials.LoadIgnoringExpiry("testdata/node")
	require.NoError(t, err)
	envelope, err := os.ReadFile("testdata/v1.record")
	require.NoError(t, err)

	actual, err := Verify(node, envelope)
	require.NoError(t, err)
	expected := buildVersion1State()
	expected.FleetID = node.GetFleetID()
	channel := actual.State.GetChannel(DefaultChannel)
	require.Equal(t, "v43", channel.GetNewestUpload().Name)
	actual.State.Channels[DefaultChannel] = Channel{Active: channel.Active, Staged: channel.Staged, Canaries: channel.Canaries, Recent: channel.Recent}
	require.Equal(t, expected, actual.State)
}

func TestVerifyIgnoresCertificateExpiry(t *testing.T) {
	fleet := credentialstest.NewFleet(t)
	expired, err := fleet.Authority.IssueInMemory(fleet.Operator.GetIdentity(), -time.Hour)
	require.NoError(t, err)

	_, err = Verify(fleet.Node, signState(t, expired, buildFullState()).Envelope)
	require.NoError(t, err)
}

func TestEnvelopeMapsToStandardDSSEJSON(t *testing.T) {
	fleet := credentialstest.NewFleet(t)
	binaryEnvelope, _, err := parseEnvelope(signState(t, fleet.Operator, buildFullState()).Envelope)
	require.NoError(t, err)
	text, err := protojson.Marshal(binaryEnvelope)
	require.NoError(t, err)

	var envelope dsse.Envelope
	require.NoError(t, json.Unmarshal(text, &envelope))
	payload, err := envelope.DecodeB64Payload()
	require.NoError(t, err)
	require.Equal(t, PayloadType, envelope.PayloadType)
	require.Len(t, envelope.Signatures, 1)
	key, err := fleet.Operator.GetSigningKey()
	require.NoError(t, err)
	authenticated := fmt.Appendf(nil, "DSSEv1 %d %s %d %s", len(PayloadType), PayloadType, len(payload), payload)
	require.Equal(t, ed25519.Sign(key.PrivateKey, authenticated), binaryEnvelope.GetSignatures()[0].GetSig())
}

func TestNodeCredentialsCannotSign(t *testing.T) {
	fleet := credentialstest.NewFleet(t)
	_, err := Sign(fleet.Node, buildFullState())
	require.ErrorIs(t, err, credentials.ErrNotOperator)

	// The same, bypassing the check in Sign.
	nodeKey, err := fleet.Node.ServerTLSConfig().GetCertificate(nil)
	require.NoError(t, err)
	operatorKey, err := fleet.Operator.GetSigningKey()
	require.NoError(t, err)
	state := buildFullState()
	state.FleetID = fleet.Node.GetFleetID()
	for expected, certificate := range map[string][]byte{
		"node credentials cannot sign": nodeKey.Leaf.Raw,
		"signature does not match":     operatorKey.Certificate,
	} {
		envelope, err := signPayload(nodeKey.PrivateKey.(ed25519.PrivateKey), encodeState(state, certificate))
		require.NoError(t, err)
		_, err = Verify(fleet.Node, envelope)
		require.ErrorContains(t, err, expected)
	}
}

func TestVerifyRejectsInvalidSignedPayload(t *testing.T) {
	fleet, foreign := credentialstest.NewFleet(t), credentialstest.NewFleet(t)
	foreignKey, err := foreign.Operator.GetSigningKey()
	require.NoError(t, err)
	foreignList, err := foreign.Authority.ExtendRevocationList([]string{"1f"})
	require.NoError(t, err)
	key, err := fleet.Operator.GetSigningKey()
	require.NoError(t, err)

	cases := map[string]func(*recordpb.State){
		"another fleet":                     func(s *recordpb.State) { s.SignerCertificate = foreignKey.Certificate },
		"parse signer certificate":          func(s *recordpb.State) { s.SignerCertificate = nil },
		"fleet ID is":                       func(s *recordpb.State) { s.FleetId = foreign.Node.GetFleetID() },
		"signed by a key of generation 1":   func(s *recordpb.State) { s.Position.Generation = 2 },
		"sequence number is 0":              func(s *recordpb.State) { s.Position.Sequence = 0 },
		"above its record's position":       func(s *recordpb.State) { s.Channels[0].Active.Position.Generation = 2 },
		"manifest digest of 1 bytes":        func(s *recordpb.State) { s.Channels[0].Staged.ManifestDigest = []byte{1} },
		"has a manifest of":                 func(s *recordpb.State) { s.Channels[0].Staged.ManifestSize = math.MaxInt64 },
		"invalid size -1":                   func(s *recordpb.State) { s.Channels[0].Recent[0].SizeBytes = -1 },
		"release name is empty":             func(s *recordpb.State) { s.Channels[0].Active.Name = "" },
		"control character":                 func(s *recordpb.State) { s.Operator = "\x1b[2J" },
		"canary percentage 101":             func(s *recordpb.State) { s.Channels[0].Canaries[0].Percent = 101 },
		"occurs twice":                      func(s *recordpb.State) { s.Channels[1].Name = DefaultChannel },
		`channel name "../x" is invalid`:    func(s *recordpb.State) { s.Channels[1].Name = "../x" },
		"parent digest has 1 bytes":         func(s *recordpb.State) { s.ParentDigest = []byte{1} },
		"name table of 1 bytes":             func(s *recordpb.State) { s.Names = []byte{1} },
		"not distinct":                      func(s *recordpb.State) { s.Trackers.Addresses[1] = "ams:7070" },
		"segment that ends at 2.4":          func(s *recordpb.State) { s.Lineage[0].Last.Generation = 2 },
		"segment that ends at 1.4 is empty": func(s *recordpb.State) { s.Lineage[0].DigestPrefixes = nil },
		`cordoned servers "b" and "b"`:      func(s *recordpb.State) { s.CordonedNames[0] = "b" },
		"is a draft":                        func(s *recordpb.State) { s.Channels[0].Staged.IsDraft = true },
		"delta map of 0 bytes":              func(s *recordpb.State) { s.Channels[1].Active.Delta.MapSize = 0 },
		"negative rate":                     func(s *recordpb.State) { s.Limits.SiteLinkBitsPerSecond = -1 },
		"not signed by the fleet authority": func(s *recordpb.State) { s.RevocationList = foreignList },
		"exceeds the limit":                 func(s *recordpb.State) { s.RevocationList = make([]byte, MaxEnvelopeSize) },
	}
	for expected, modify := range cases {
		t.Run(expected, func(t *testing.T) {
			message := encodeState(buildFullState(), key.Certificate)
			message.FleetId = fleet.Node.GetFleetID()
			modify(message)
			envelope, err := signPayload(key.PrivateKey, message)
			require.NoError(t, err)

			_, err = Verify(fleet.Node, envelope)
			require.ErrorIs(t, err, ErrInvalid)
			require.ErrorContains(t, err, expected)
		})
	}
}

func TestVerifyRejectsEveryFlippedByte(t *testing.T) {
	fleet := credentialstest.NewFleet(t)
	envelope := signState(t, fleet.Operator, buildFullState()).Envelope
	for index := range envelope {
		envelope[index] ^= 1
		_, err := Verify(fleet.Node, envelope)
		require.ErrorIs(t, err, ErrInvalid, "byte %d", index)
		envelope[index] ^= 1
	}
}

// Any node relays envelopes, and must not be able to enlarge what others store and forward.
func TestVerifyDropsUnsignedFields(t *testing.T) {
	fleet := credentialstest.NewFleet(t)
	expected := signState(t, fleet.Operator, buildFullState()).Envelope
	padding, err := proto.Marshal(&recordpb.State{RevocationList: make([]byte, 100_000)})
	require.NoError(t, err)

	actual, err := Verify(fleet.Node, append(padding, expected...))
	require.NoError(t, err)
	require.Equal(t, expected, actual.Envelope)
}

func TestComputeNextPosition(t *testing.T) {
	fleet := credentialstest.NewFleet(t)
	operator := issueOperator(t, fleet, 2)
	cases := map[string]struct {
		previous Position
		expected string
	}{
		"first record":      {Position{}, "2.1"},
		"same generation":   {Position{Generation: 2, Sequence: 5}, "2.6"},
		"after a rotation":  {Position{Generation: 1, Sequence: math.MaxUint64}, "2.1"},
		"sequence overflow": {Position{Generation: 2, Sequence: math.MaxUint64}, "rotate-key"},
		"replaced key":      {Position{Generation: 3, Sequence: 1}, "replaced by generation 3"},
	}
	for name, testCase := range cases {
		t.Run(name, func(t *testing.T) {
			actual, err := ComputeNextPosition(operator, testCase.previous)
			if err != nil {
				require.ErrorContains(t, err, testCase.expected)
				return
			}
			require.Equal(t, testCase.expected, actual.String())
			require.Positive(t, actual.Compare(testCase.previous))
		})
	}
}

func TestSelectRelease(t *testing.T) {
	member := topology.Member{Location: topology.Location{Site: "ams", Rack: "r1"}, Name: "ams-r1-07"}
	cases := map[string]struct {
		canaries []Selector
		expected string
	}{
		"no canaries":          {nil, "v41"},
		"site":                 {[]Selector{{Site: "ams"}}, "v42"},
		"rack of another site": {[]Selector{{Site: "fra", Rack: "r1"}}, "v41"},
		"second selector":      {[]Selector{{Site: "fra"}, {Server: "ams-r1-07"}}, "v42"},
		"every server":         {[]Selector{{Percent: 100}}, "v42"},
	}
	for name, testCase := range cases {
		t.Run(name, func(t *testing.T) {
			channel := buildFullState().GetChannel(DefaultChannel)
			channel.Canaries = testCase.canaries
			require.Equal(t, testCase.expected, channel.SelectRelease(member).Name)
		})
	}
}

func TestPercentSelectsThatShare(t *testing.T) {
	matchCount := 0
	for index := range 10_000 {
		if (Selector{Percent: 10}).Matches(topology.Member{Name: fmt.Sprintf("server-%d", index)}) {
			matchCount++
		}
	}
	require.InDelta(t, 1000, matchCount, 100)
}

func TestCloneSharesNoMemory(t *testing.T) {
	original := buildFullState()
	clone := original.Clone()
	channel := clone.GetChannel(DefaultChannel)
	clone.Names[0], clone.Trackers.Addresses[0], clone.CordonedNames[0] = 0, "", ""
	delete(clone.Channels, "diarization")
	channel.Active.Name, channel.Staged.Name = "", ""
	channel.Recent[0].Name, channel.Canaries[0].Site = "", ""
	require.Equal(t, buildFullState(), original)
}

// FuzzVerify checks that no change to an envelope yields another state.
func FuzzVerify(f *testing.F) {
	node, err := credentials.LoadIgnoringExpiry("testdata/node")
	require.NoError(f, err)
	expected, err := os.ReadFile("testdata/v1.record")
	require.NoError(f, err)
	f.Add(expected)
	f.Fuzz(func(t *testing.T, envelope []byte) {
		if actual, err := Verify(node, envelope); err == nil {
			require.Equal(t, expected, actual.Envelope)
		}
	})
}

// FuzzDecodeState covers the code behind the signature check, which FuzzVerify cannot reach.
func FuzzDecodeState(f *testing.F) {
	variants := State{Channels: map[string]Channel{DefaultChannel: {Active: newVariantRelease("gpu=a100", "gpu=h100")}}}
	for _, state := range []State{buildFullState(), variants} {
		seed, err := proto.Marshal(encodeState(state, nil))
		require.NoError(f, err)
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, payload []byte) {
		var message recordpb.State
		if proto.Unmarshal(payload, &message) != nil {
			return
		}
		expected, err := decodeState(&message)
		if err != nil || expected.validateFleet() != nil || expected.validateChannels() != nil {
			return
		}
		for name, channel := range expected.Channels {
			channel.Plan = channel.GetPlan() // The encoder drops the plan of another release.
			expected.Channels[name] = channel
		}
		actual, err := decodeState(encodeState(expected, nil))
		require.NoError(t, err)
		require.Equal(t, expected, actual)
	})
}
