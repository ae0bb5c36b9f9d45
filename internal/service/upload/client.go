package upload

import (
	"context"
	"fmt"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"rackswarm/internal/format/manifest"
	"rackswarm/internal/format/record"
	"rackswarm/internal/service/transport"
	"rackswarm/internal/service/upload/uploadpb"
)

// DataConnectionCount is the number of connections that a publication sends
// pieces on. Each adds a TCP window, and a core on either side.
const DataConnectionCount = 4

// Client is a session with one origin. One goroutine may call SendPieces and
// WaitDurable while another calls CommitRecord. After any error, only GetNewest
// and Close are valid.
type Client struct {
	dialer  *transport.Dialer
	address string
	control *connection
	data    []*connection
	newest  atomic.Pointer[record.Record]

	uploadID uint64
	manifest *manifest.Manifest
}

// Dial opens a control connection and dataConnectionCount connections for pieces.
func Dial(ctx context.Context, dialer *transport.Dialer, address string, dataConnectionCount int) (*Client, error) {
	client := &Client{dialer: dialer, address: address}
	var group errgroup.Group
	group.Go(func() (err error) {
		client.control, err = dialConnection(ctx, dialer, address, func(envelope []byte) error {
			verified, err := record.Verify(dialer.GetCredentials(), envelope)
			if err == nil {
				client.newest.Store(verified)
			}
			return err
		})
		return err
	})
	group.Go(func() error { return client.growDataConnections(ctx, dataConnectionCount) })
	if err := group.Wait(); err != nil {
		client.Close()
		return nil, err
	}
	return client, nil
}

// growDataConnections dials until the client has connectionCount data connections.
func (c *Client) growDataConnections(ctx context.Context, connectionCount int) error {
	added := make([]*connection, max(connectionCount-len(c.data), 0))
	var group errgroup.Group
	for index := range added {
		group.Go(func() (err error) {
			added[index], err = dialConnection(ctx, c.dialer, c.address, func([]byte) error { return nil })
			return err
		})
	}
	err := group.Wait()
	c.data = append(c.data, added...)
	return err
}

// Close closes the connections, which ends the upload.
func (c *Client) Close() {
	for _, connection := range append(c.data, c.control) {
		if connection != nil {
			connection.close()
		}
	}
}

// GetNewest returns the origin's newest record as of its last response or
// heartbeat, or nil.
func (c *Client) GetNewest() *record.Record { return c.newest.Load() }

// FindRelease returns the release called name, or nil. It blocks until the origin has caught up.
func (c *Client) FindRelease(ctx context.Context, name string) (*record.Release, error) {
	request := &uploadpb.Request{Kind: &uploadpb.Request_GetHead{GetHead: &uploadpb.GetHead{ReleaseName: name}}}
	response, err := c.control.callOrigin(ctx, request, nil)
	if err != nil {
		return nil, err
	}
	return record.DecodeRelease(response.GetNamedRelease())
}

// OpenUpload sends a manifest and returns the ascending indexes of the pieces that the origin lacks.
func (c *Client) OpenUpload(ctx context.Context, encodedManifest []byte, parsed *manifest.Manifest) ([]int, error) {
	request := &uploadpb.Request{Kind: &uploadpb.Request_Open{Open: &uploadpb.Open{ManifestSize: uint32(len(encodedManifest))}}}
	response, err := c.control.callOrigin(ctx, request, encodedManifest)
	if err != nil {
		return nil, err
	}
	c.uploadID, c.manifest = response.GetUploadId(), parsed
	missing := make([]int, 0, len(response.GetMissingPieces()))
	for _, index := range response.GetMissingPieces() {
		if int(index) >= len(parsed.Pieces) {
			return nil, fmt.Errorf("missing piece index %d is out of range for %d pieces", index, len(parsed.Pieces))
		}
		missing = append(missing, int(index))
	}
	return missing, nil
}

// WaitDurable returns once the release of OpenUpload is durable at the origin.
func (c *Client) WaitDurable(ctx context.Context) error {
	connection := c.data[0]
	if c.joinUpload(connection) != nil {
		return connection.explainFailure(ctx)
	}
	_, err := connection.callOrigin(ctx, &uploadpb.Request{Kind: &uploadpb.Request_WaitDurable{WaitDurable: &uploadpb.WaitDurable{}}}, nil)
	return err
}

func (c *Client) joinUpload(connection *connection) error {
	return connection.sendRequest(&uploadpb.Request{Kind: &uploadpb.Request_Join{Join: &uploadpb.Join{UploadId: c.uploadID}}}, nil)
}

// CommitRecord makes next the origin's newest record if that is parent, which is
// nil for the first record. Otherwise GetNewest returns the record to build on.
func (c *Client) CommitRecord(ctx context.Context, parent, next *record.Record) (isCommitted bool, err error) {
	commit := &uploadpb.Commit{Envelope: next.Envelope}
	if parent != nil {
		commit.ParentEnvelope = parent.Envelope
	}
	response, err := c.control.callOrigin(ctx, &uploadpb.Request{Kind: &uploadpb.Request_Commit{Commit: commit}}, nil)
	return response.GetIsCommitted(), err
}
