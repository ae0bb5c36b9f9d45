package trackerclient

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/url"

	"rackswarm/internal/core/rolloutreport"
	"rackswarm/internal/format/trackerpb"
)

// maxReportsSize limits the reports of one release from one tracker, in bytes.
const maxReportsSize = 32 << 20

// ListReports returns a report for each rollout of release in channel, newest first.
// If release is empty, it returns only the identity and the state of every rollout in channel.
func (c *Client) ListReports(ctx context.Context, channel, release string) ([]rolloutreport.Report, error) {
	path := trackerpb.PathReports + "?" + url.Values{"channel": {channel}, "release": {release}}.Encode()
	lists, err := callTrackers(ctx, c.addresses, func(ctx context.Context, address string) (reports []rolloutreport.Report, err error) {
		body, err := c.openResponse(ctx, address, path)
		if err != nil {
			return nil, err
		}
		defer body.Close()
		if err := json.NewDecoder(io.LimitReader(body, maxReportsSize)).Decode(&reports); err != nil {
			return nil, fmt.Errorf("read reports: %w", err)
		}
		return reports, nil
	})
	return rolloutreport.MergeReports(lists), err
}
