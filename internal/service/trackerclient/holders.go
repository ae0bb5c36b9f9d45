package trackerclient

import (
	"context"

	"google.golang.org/protobuf/proto"

	"rackswarm/internal/format/manifest"
	"rackswarm/internal/format/trackerpb"
)

// ListHolders returns the names of the servers whose last report to any tracker has the release. Node credentials suffice.
func (c *Client) ListHolders(ctx context.Context, channel string, manifestDigest manifest.Digest) (nodeNames []string, err error) {
	holders, err := c.requestHolders(ctx, &trackerpb.HoldersRequest{Channel: channel, ManifestDigest: manifestDigest[:]})
	return holders.GetNodeNames(), err
}

// HasDownloader reports whether any tracker knows a reachable server that is downloading the release. Node credentials suffice.
func (c *Client) HasDownloader(ctx context.Context, channel string, manifestDigest manifest.Digest) (bool, error) {
	holders, err := c.requestHolders(ctx, &trackerpb.HoldersRequest{Channel: channel, ManifestDigest: manifestDigest[:], FindsDownloader: true})
	return len(holders.GetNodeNames()) > 0, err
}

// ListOriginHolders has the trackers ask the origins that hold the release with manifestDigest for a recent reread. Node credentials suffice.
func (c *Client) ListOriginHolders(ctx context.Context, manifestDigest manifest.Digest) (intactNames, rereadingNames []string, err error) {
	holders, err := c.requestHolders(ctx, &trackerpb.HoldersRequest{ManifestDigest: manifestDigest[:], SelectsOrigins: true})
	return holders.GetNodeNames(), holders.GetRereadingNames(), err
}

func (c *Client) requestHolders(ctx context.Context, request *trackerpb.HoldersRequest) (*trackerpb.Holders, error) {
	answers, err := callTrackers(ctx, c.addresses, func(ctx context.Context, address string) (*trackerpb.Holders, error) {
		response := &trackerpb.Holders{}
		return response, c.call(ctx, address, trackerpb.PathHolders, request, response)
	})
	merged := &trackerpb.Holders{}
	for _, answer := range answers {
		proto.Merge(merged, answer)
	}
	return merged, err
}
