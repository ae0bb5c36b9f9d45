package record

import (
	"fmt"
	"os"
	"path/filepath"
	"runtime"
	"testing"

	"github.com/stretchr/testify/require"

	"rackswarm/internal/format/credentials"
	"rackswarm/internal/format/credentials/credentialstest"
)

// addChannels gives a state count channels with a full history each.
func addChannels(count int) func(*State) {
	return func(next *State) {
		for index := range count {
			var channel Channel
			for version := range MaxRecentCount {
				release := buildRelease(fmt.Sprintf("a%d-v%d", index, version), 0)
				release.Position, channel.Active = next.Position, release
				channel.Recent, channel.PastRollouts = append(channel.Recent, *release), append(channel.PastRollouts, PastRollout{Release: *release})
			}
			next.Channels[fmt.Sprint("adapter-", index)] = channel
		}
	}
}

func TestPublicationAmong1000ChannelsCostsOnlyItsChannel(t *testing.T) {
	f := newScopedFleet(t)
	parent := f.mustSign(f.Operator, f.second, addChannels(MaxChannelCount-2))
	for _, signer := range []*credentials.Credentials{f.Operator, f.tts} {
		child, verifier := f.mustSign(signer, parent, publishInChannel("tts", "v3")), NewVerifier(f.Node)
		base, err := verifier.Verify(parent.Envelope)
		require.NoError(t, err)
		patch := child.EncodePatch(parent)
		require.Less(t, len(patch), 1500)
		actual, err := verifier.Verify(patch, base)
		require.NoError(t, err)
		require.Equal(t, child, actual)
		require.Equal(t, []string{"tts"}, actual.ListChangedChannels(base))
		require.Same(t, base.State.Channels["adapter-7"].Active, actual.State.Channels["adapter-7"].Active)
		_, err = NewVerifier(f.Node).Verify(patch, f.first)
		require.ErrorIs(t, err, ErrUnknownBase)
	}
	_, err := SignChild(f.tts, parent, f.deriveState(f.tts, parent, publishInChannel("adapter-7", "x"), publishInChannel("tts", "v3")))
	require.ErrorIs(t, err, ErrOutOfScope)
	_, err = SignChild(f.asr, parent, f.deriveState(f.asr, parent, publishInChannel("asr", "v3")))
	require.ErrorContains(t, err, "1001 channels exceed the limit of 1000")
}

func TestVerifierRevalidatesAChannelInAnEarlierRecord(t *testing.T) {
	f := newScopedFleet(t)
	later, verifier := f.mustSign(f.Operator, f.second, publishInChannel("llm", "v3")), NewVerifier(f.Node)
	_, err := verifier.Verify(later.Envelope)
	require.NoError(t, err)
	key, err := f.Operator.GetSigningKey()
	require.NoError(t, err)
	earlier := f.first.State
	earlier.Channels = later.State.Channels
	envelope, err := signPayload(key.PrivateKey, encodeState(earlier, key.Certificate))
	require.NoError(t, err)
	_, err = verifier.Verify(envelope)
	require.ErrorContains(t, err, "above its record's position")
}

func measureLiveBytes() int64 {
	var statistics runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&statistics)
	return int64(statistics.HeapAlloc)
}

// acceptPublications extends the newest record of ledger count times.
func (f *scopedFleet) acceptPublications(ledger *Ledger, count int) {
	for range count {
		name := fmt.Sprint("step-", ledger.GetNewestPosition().Sequence)
		requireAccept(f.t, ledger, f.mustSign(f.Operator, ledger.GetNewest(), publishInChannel("llm", name)), true)
	}
}

// openLargeLedger returns a ledger with one record of about 40 KB.
func (f *scopedFleet) openLargeLedger(directory string) *Ledger {
	ledger := openLedger(f.t, directory, f.Node)
	requireAccept(f.t, ledger, f.mustSign(f.Operator, f.second, addChannels(40)), true)
	return ledger
}

func TestFullLedgerNeedsLittleMemoryAndDisk(t *testing.T) {
	f, directory := newScopedFleet(t), t.TempDir()
	ledger := f.openLargeLedger(directory)
	initialBytes := measureLiveBytes()
	f.acceptPublications(ledger, MaxHistoryCount+100)
	require.Less(t, measureLiveBytes()-initialBytes, int64(3<<20))
	require.Len(t, ledger.ListEntries(), MaxHistoryCount)
	require.Empty(t, ledger.ListGaps())

	paths, err := filepath.Glob(filepath.Join(directory, "*"+recordFileSuffix))
	require.NoError(t, err)
	require.LessOrEqual(t, len(paths), MaxHistoryCount+1)
	var diskBytes int64
	for _, path := range paths {
		info, err := os.Stat(path)
		require.NoError(t, err)
		diskBytes += info.Size()
	}
	require.Less(t, diskBytes, int64(2<<20))

	reopened := openLedger(t, directory, f.Node)
	require.Equal(t, ledger.GetNewest(), reopened.GetNewest())
	for _, entry := range ledger.ListEntries() {
		require.Equal(t, entry.Digest, reopened.FindRecord(entry.Position).GetDigest())
	}
}

func TestLossOfOneFileIsDetectedAndKeepsRevocations(t *testing.T) {
	f, directory := newScopedFleet(t), t.TempDir()
	ledger := f.openLargeLedger(directory)
	f.acceptPublications(ledger, 4)
	list, err := f.Authority.ExtendRevocationList([]string{"1f"})
	require.NoError(t, err)
	requireAccept(t, ledger, f.mustSign(f.Operator, ledger.GetNewest(), func(next *State) { next.RevocationList = list }), true)
	f.acceptPublications(ledger, 4)
	require.NotNil(t, ledger.FindEntry(ledger.GetNewestPosition()).base)
	for _, entry := range ledger.ListEntries() {
		path := ledger.buildPath(entry.Position)
		require.NoError(t, os.Truncate(path, 10))
		node := f.LoadNode(t)
		reopened := openLedger(t, directory, node)
		require.True(t, reopened.GetNewest().Digest == ledger.GetNewest().Digest || reopened.HasDamagedNewest(), path)
		require.ErrorIs(t, node.CheckNotRevoked(credentials.Identity{Serial: "1f"}), credentials.ErrRevoked, path)
		require.NoError(t, os.WriteFile(path, entry.encoded, recordFileMode))
	}
}

func TestLedgerWritesNoPatchAgainstARemovedFile(t *testing.T) {
	f, directory := newScopedFleet(t), t.TempDir()
	ledger := f.openLargeLedger(directory)
	f.acceptPublications(ledger, 4)
	require.NoError(t, os.RemoveAll(directory))
	f.acceptPublications(ledger, 2)
	require.Equal(t, ledger.GetNewest(), openLedger(t, directory, f.Node).GetNewest())
}

func TestLedgerStoresPatchesOnAFullDisk(t *testing.T) {
	f, directory := newScopedFleet(t), mountSmallDisk(t)
	ledger := f.openLargeLedger(directory)
	f.acceptPublications(ledger, 4)
	for range 100 {
		fillDisk(t, directory, 2<<20)
		f.acceptPublications(ledger, 1)
		require.Equal(t, ledger.GetNewest().Digest, openLedger(t, directory, f.Node).GetNewest().GetDigest())
	}
}

// FuzzApplyPatch checks that no patch and no change to a version 5 envelope yields a third record.
func FuzzApplyPatch(f *testing.F) {
	fleet := credentialstest.NewFleet(f)
	base, err := Sign(fleet.Operator, buildFullState())
	require.NoError(f, err)
	state, err := DeriveChild(fleet.Operator, base)
	require.NoError(f, err)
	child, err := Sign(fleet.Operator, state)
	require.NoError(f, err)
	f.Add(child.EncodePatch(base))
	f.Add(child.Envelope)
	f.Fuzz(func(t *testing.T, encoded []byte) {
		digest, _ := getPatchBase(encoded) // Each fuzzing process has its own keys, and so its own digests.
		if actual, err := NewVerifier(fleet.Node).Verify(encoded, &Record{Digest: digest, Envelope: base.Envelope}); err == nil {
			require.Contains(t, [][]byte{base.Envelope, child.Envelope}, actual.Envelope)
		}
		_, _ = decodeChannelPart(DefaultChannel, encoded)
	})
}

func FuzzPatchRoundTrip(f *testing.F) {
	text := []byte(fmt.Sprint(buildFullState()))
	f.Add(text, append([]byte("prefix"), text[50:]...))
	f.Fuzz(func(t *testing.T, baseEnvelope, expected []byte) {
		base, target := &Record{Envelope: baseEnvelope}, &Record{Envelope: append([]byte{0}, expected...)}
		actual, err := ApplyPatch(target.EncodePatch(base), base)
		require.NoError(t, err)
		require.Equal(t, target.Envelope, actual)
	})
}
