package trackerclient

import (
	"context"
	"slices"

	"rackswarm/internal/format/record"
	"rackswarm/internal/format/trackerpb"
)

// maxListedSize is the size of envelopes at which ListAllRecords stops, in bytes.
const maxListedSize = 16 << 20

// ListAllRecords is ListRecords without the limit of one message for each tracker. It omits older records that no tracker sends in time.
func (c *Client) ListAllRecords(ctx context.Context) ([]*record.Record, error) {
	records, err := c.ListRecords(ctx)
	for page := records; err == nil && mayBeTruncated(page) && sumEnvelopeSizes(records) < maxListedSize; records = slices.Concat(page, records) {
		page = c.listAncestorsBefore(ctx, records[len(records)-1], records[0].State.Position)
	}
	return records, err
}

// mayBeTruncated reports whether one more record may not have fit in the message of page.
func mayBeTruncated(page []*record.Record) bool {
	return sumEnvelopeSizes(page) > trackerpb.MaxRecordsSize/2
}

func sumEnvelopeSizes(records []*record.Record) (size int) {
	for _, listed := range records {
		size += len(listed.Envelope)
	}
	return size
}

// listAncestorsBefore returns the last ancestors of newest below position, oldest first, or nil after an error.
func (c *Client) listAncestorsBefore(ctx context.Context, newest *record.Record, position record.Position) []*record.Record {
	pages, _ := callTrackers(ctx, c.addresses, func(ctx context.Context, address string) ([]*record.Record, error) {
		var response trackerpb.Records
		if err := c.call(ctx, address, trackerpb.PathRecords, &trackerpb.HistoryRequest{Before: record.EncodePosition(position)}, &response); err != nil {
			return nil, err
		}
		return c.verifyRecords(response.GetEnvelopes())
	})
	return sortDistinctRecords(slices.DeleteFunc(slices.Concat(pages...), func(older *record.Record) bool {
		return older.State.Position.Compare(position) >= 0 || !newest.DescendsFrom(older)
	}))
}

func sortDistinctRecords(records []*record.Record) []*record.Record {
	slices.SortFunc(records, record.ComparePositions)
	return slices.CompactFunc(records, func(a, b *record.Record) bool { return record.ComparePositions(a, b) == 0 })
}
