package operator

import (
	"io"
	"testing"

	"github.com/stretchr/testify/require"

	"rackswarm/internal/core/retention"
	"rackswarm/internal/format/chunking"
	"rackswarm/internal/format/credentials/credentialstest"
	"rackswarm/internal/format/manifest"
	"rackswarm/internal/format/record"
	"rackswarm/internal/service/upload"
)

// fullBackend has no space, even after every eviction.
type fullBackend struct{ readyBackend }

func (fullBackend) LoadManifest(manifest.Digest) []byte { return nil }
func (fullBackend) GetSpace() upload.Space              { return upload.Space{} }
func (fullBackend) MeasureSpace(retention.EvictionConsent, ...manifest.Digest) upload.Space {
	return upload.Space{}
}

func TestEarlierAttemptThatOccupiesNoSpaceAddsNoneForVariants(t *testing.T) {
	t.Parallel()
	const sizeBytes = 1 << 20
	fleet := credentialstest.NewFleet(t)
	operator, err := New(Config{Credentials: fleet.Operator, Trackers: []string{"127.0.0.1:0"}, Progress: io.Discard})
	require.NoError(t, err)
	defer operator.Close()
	client, err := operator.dialOrigin(t.Context(), startOriginWithBackend(t, fleet, fullBackend{}).Address)
	require.NoError(t, err)
	defer client.Close()
	p := operator.newPublisher(PublishRequest{Name: "v2", AllowsEviction: true})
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

func TestVariantIsRedirectedToTheOriginWithRoomForAll(t *testing.T) {
	t.Parallel()
	p := &publisher{variants: []*publisher{{connector: &originConnector{address: "small"}}, {connector: &originConnector{address: "large"}}}}
	p.redirectVariants()
	require.Equal(t, "small", p.variants[0].connector.address, "no origin has room for all")
	p.spaceCheck.consentedAddresses = []string{"large"}
	p.redirectVariants()
	require.Equal(t, []string{"", "large"}, []string{p.variants[0].connector.address, p.variants[0].connector.preferredAddress})
	require.Equal(t, "large", p.variants[1].connector.address)
}
