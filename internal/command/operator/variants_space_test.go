package operator

import (
	"context"
	"io"
	"testing"

	"github.com/stretchr/testify/require"

	"rackswarm/internal/core/retention"
	"rackswarm/internal/format/chunking"
	"rackswarm/internal/format/credentials/credentialstest"
	"rackswarm/internal/format/manifest"
	"rackswarm/internal/format/record"
	"rackswarm/internal/service/trackerclient"
	"rackswarm/internal/service/upload"
	"rackswarm/test/knownissue"
)

// fullBackend has no space, even after every eviction.
type fullBackend struct{ readyBackend }

func (fullBackend) LoadManifest(manifest.Digest) []byte { return nil }
func (fullBackend) GetSpace() upload.Space              { return upload.Space{} }
func (fullBackend) MeasureSpace(retention.EvictionConsent, ...manifest.Digest) upload.Space {
	return upload.Space{}
}

// takeoverBackend has room for one variant of sizeBytes beside its copy of another.
type takeoverBackend struct {
	fullBackend

	sizeBytes            int64
	knowsUploadedDigests bool
}

func (b takeoverBackend) MeasureSpace(_ retention.EvictionConsent, uploadedDigests ...manifest.Digest) upload.Space {
	if b.knowsUploadedDigests && len(uploadedDigests) > 0 {
		return upload.Space{AvailableBytes: 2 * b.sizeBytes}
	}
	return upload.Space{AvailableBytes: b.sizeBytes}
}

// newPublisherWithOrigin returns a publisher with --allow-eviction, and its connection to an origin with backend.
func newPublisherWithOrigin(t *testing.T, backend upload.Backend) (*publisher, *upload.Client) {
	t.Helper()
	fleet := credentialstest.NewFleet(t)
	operator, err := New(Config{Credentials: fleet.Operator, Trackers: []string{"127.0.0.1:0"}, Progress: io.Discard})
	require.NoError(t, err)
	t.Cleanup(func() { operator.Close() })
	client, err := operator.dialOrigin(t.Context(), startOriginWithBackend(t, fleet, backend).Address)
	require.NoError(t, err)
	t.Cleanup(func() { client.Close() })
	return operator.newPublisher(PublishRequest{Name: "v2", AllowsEviction: true}), client
}

func newOnePieceManifest(hashByte byte, sizeBytes int) *manifest.Manifest {
	pieces := []manifest.Piece{{Size: sizeBytes}}
	pieces[0].Hash[0] = hashByte
	return &manifest.Manifest{Pieces: pieces}
}

// checkSpaceAfterTakeover returns the objection to an origin that takes over the second of two variants, and has room for both.
func checkSpaceAfterTakeover(t *testing.T, knowsUploadedDigests bool) (objection string) {
	t.Helper()
	const sizeBytes = 1 << 20
	p, client := newPublisherWithOrigin(t, takeoverBackend{sizeBytes: sizeBytes, knowsUploadedDigests: knowsUploadedDigests})
	p.spaceCheck.manifests = []*manifest.Manifest{newOnePieceManifest(1, sizeBytes), newOnePieceManifest(2, sizeBytes)}
	p.listing, p.baseRelease, p.variants = &chunking.Listing{}, &record.Release{SizeBytes: 3 * sizeBytes}, []*publisher{{manifest: p.spaceCheck.manifests[0]}, {}}
	objection, err := p.checkVariantSpace(t.Context(), client, p.variants[:1])
	require.NoError(t, err)
	return objection
}

func TestOriginThatTakesOverCountsAnEarlierVariantAsAvailable(t *testing.T) {
	t.Parallel()
	require.Empty(t, checkSpaceAfterTakeover(t, true))
}

func TestOriginOfAnEarlierVersionThatTakesOverMayEvictForVariants(t *testing.T) {
	t.Parallel()
	knownissue.ExpectFailure(t, "an origin that ignores uploaded_digests counts its copy of an earlier variant twice", checkSpaceAfterTakeover(t, false) != "")
}

func TestOwnBaseOfAVariantCountsAsNeeded(t *testing.T) {
	t.Parallel()
	base, p := newOnePieceManifest(1, 100), &publisher{}
	p.variants = []*publisher{{parent: p, baseRelease: &record.Release{ManifestDigest: base.ComputeDigest()}}}
	p.spaceCheck.manifests = []*manifest.Manifest{newOnePieceManifest(2, 10)}
	require.EqualValues(t, 110, p.measurePeakVariantBytes([]*manifest.Manifest{base}, nil))
}

func TestBaseOfAnEarlierVariantCountsAsNeeded(t *testing.T) {
	t.Parallel()
	bases, p := []*manifest.Manifest{newOnePieceManifest(1, 100), newOnePieceManifest(2, 1)}, &publisher{}
	for _, base := range bases {
		p.variants = append(p.variants, &publisher{parent: p, baseRelease: &record.Release{ManifestDigest: base.ComputeDigest()}})
	}
	p.spaceCheck.manifests = []*manifest.Manifest{newOnePieceManifest(3, 10), newOnePieceManifest(4, 50)}
	require.EqualValues(t, 161, p.measurePeakVariantBytes(bases, nil))
}

func TestEarlierAttemptThatOccupiesNoSpaceAddsNoneForVariants(t *testing.T) {
	t.Parallel()
	const sizeBytes = 1 << 20
	p, client := newPublisherWithOrigin(t, fullBackend{})
	p.listing, p.baseRelease, p.variants = &chunking.Listing{}, &record.Release{SizeBytes: sizeBytes}, []*publisher{{}}
	p.spaceCheck.manifests = []*manifest.Manifest{{Pieces: []manifest.Piece{{Size: sizeBytes}}}}
	objection, err := p.checkVariantSpace(t.Context(), client, nil)
	require.NoError(t, err)
	require.NotEmpty(t, objection)

	killed := record.Publication{Upload: &record.Release{Name: "v2", SizeBytes: sizeBytes}}
	p.start.Channels = map[string]record.Channel{record.DefaultChannel: {Publications: []record.Publication{killed}}}
	objection, err = p.checkVariantSpace(t.Context(), client, nil)
	require.NoError(t, err)
	require.NotEmpty(t, objection)
}

// listRedirectedAddresses runs redirectVariants for variants at addresses, and returns those that they dial. Each dial ends at answeringAddress.
func listRedirectedAddresses(t *testing.T, consentedAddresses []string, answeringAddress string, addresses ...string) (dialedAddresses []string) {
	t.Helper()
	p := &publisher{spaceCheck: variantSpaceCheck{consentedAddresses: consentedAddresses}}
	for _, address := range addresses {
		p.variants = append(p.variants, &publisher{connector: &originConnector{address: address}})
	}
	require.NoError(t, p.redirectVariants(t.Context(), func(_ context.Context, variant *publisher) error {
		if connector := variant.connector; connector.address == "" {
			dialedAddresses, connector.address = append(dialedAddresses, connector.preferredAddress), answeringAddress
		}
		return nil
	}))
	return dialedAddresses
}

func TestVariantIsRedirectedToTheOriginWithRoomForAll(t *testing.T) {
	t.Parallel()
	require.Empty(t, listRedirectedAddresses(t, nil, "large", "small", "large"), "no origin has room for all")
	require.Equal(t, []string{"large", "large"}, listRedirectedAddresses(t, []string{"large"}, "large", "small", "large", "small"))
}

func TestOriginThatFailsARedirectedVariantIsDialedForNoOther(t *testing.T) {
	t.Parallel()
	require.Equal(t, []string{"hung"}, listRedirectedAddresses(t, []string{"first", "hung"}, "first", "first", "first", "first"))
}

func TestVariantReconnectsFirstToTheOriginThatHasConfirmedThePreviousOne(t *testing.T) {
	t.Parallel()
	fleet := credentialstest.NewFleet(t)
	operator, err := New(Config{Credentials: fleet.Operator, Trackers: []string{"127.0.0.1:0"}, Progress: io.Discard})
	require.NoError(t, err)
	defer operator.Close()
	origins, p := []trackerclient.Origin{startEmptyOrigin(t, fleet), startEmptyOrigin(t, fleet)}, &publisher{}
	for range 2 {
		variant := operator.newPublisher(PublishRequest{})
		variant.connector.origins, variant.connector.address = origins, origins[0].Address
		p.variants = append(p.variants, variant)
	}
	connector := p.variants[1].connector
	defer connector.disconnect()
	require.NoError(t, p.redirectVariants(t.Context(), func(ctx context.Context, variant *publisher) error {
		if variant == p.variants[0] {
			return nil
		}
		return variant.connector.connectOrigin(ctx)
	}))
	require.Equal(t, origins[0].Address, connector.address)
	require.Empty(t, connector.preferredAddress)
}

func TestConfirmationOfVariantsIsRepeatedAfterALostConnection(t *testing.T) {
	t.Parallel()
	runRounds := func(results ...error) (roundCount int, err error) {
		restore := func(context.Context) error { roundCount++; return nil }
		err = runConfirmationRounds(t.Context(), restore, func(context.Context) error { return results[min(roundCount, len(results))-1] })
		return roundCount, err
	}
	roundCount, err := runRounds(io.EOF, nil)
	require.NoError(t, err)
	require.Equal(t, 2, roundCount)
	roundCount, err = runRounds(&upload.RefusedError{})
	require.Error(t, err)
	require.Equal(t, 1, roundCount)
	_, err = runRounds(io.EOF)
	require.ErrorIs(t, err, io.EOF)
}

func TestVariantsThatLeaveNoRoomForPieceHeadersGetNoConsent(t *testing.T) {
	t.Parallel()
	const sizeBytes = 1 << 20
	p, client := newPublisherWithOrigin(t, takeoverBackend{sizeBytes: sizeBytes})
	p.spaceCheck.manifests = []*manifest.Manifest{newOnePieceManifest(1, sizeBytes/2), newOnePieceManifest(2, sizeBytes/2)}
	p.listing, p.baseRelease, p.variants = &chunking.Listing{}, &record.Release{SizeBytes: 2 * sizeBytes}, []*publisher{{}, {}}
	objection, err := p.checkVariantSpace(t.Context(), client, nil)
	require.NoError(t, err)
	knownissue.ExpectFailure(t, "the space check for variants omits the origin's overhead for each piece", objection == "")
}
