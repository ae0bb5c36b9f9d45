package trackerclient

import (
	"context"
	"slices"

	"rackswarm/internal/format/manifest"
	"rackswarm/internal/format/trackerpb"
)

// ListHolders returns the names of the servers whose last report to any tracker has the release. Node credentials suffice.
func (c *Client) ListHolders(ctx context.Context, channel string, manifestDigest manifest.Digest) (nodeNames []string, err error) {
	return c.requestHolders(ctx, &trackerpb.HoldersRequest{Channel: channel, ManifestDigest: manifestDigest[:]})
}

// HasDownloader reports whether any tracker knows a reachable server that is downloading the release. Node credentials suffice.
func (c *Client) HasDownloader(ctx context.Context, channel string, manifestDigest manifest.Digest) (bool, error) {
	nodeNames, err := c.requestHolders(ctx, &trackerpb.HoldersRequest{Channel: channel, ManifestDigest: manifestDigest[:], FindsDownloader: true})
	return len(nodeNames) > 0, err
}

// ListOriginHolders returns the names of the origins that a tracker hears, and that hold the release with manifestDigest.
func (c *Client) ListOriginHolders(ctx context.Context, manifestDigest manifest.Digest) (nodeNames []string, err error) {
	return c.requestHolders(ctx, &trackerpb.HoldersRequest{ManifestDigest: manifestDigest[:], SelectsOrigins: true})
}

func (c *Client) requestHolders(ctx context.Context, request *trackerpb.HoldersRequest) (nodeNames []string, err error) {
	answers, err := callTrackers(ctx, c.addresses, func(ctx context.Context, address string) ([]string, error) {
		var response trackerpb.Holders
		err := c.call(ctx, address, trackerpb.PathHolders, request, &response)
		return response.GetNodeNames(), err
	})
	return slices.Concat(answers...), err
}
