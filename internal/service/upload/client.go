package upload

import (
	"context"
	"errors"
	"io"
	"slices"
	"sync"

	"rackswarm/internal/format/chunking"
	"rackswarm/internal/format/manifest"
	"rackswarm/internal/format/record"
	"rackswarm/internal/service/transport"
	"rackswarm/internal/service/upload/uploadpb"
	"rackswarm/internal/support/wakeup"
)

// firstProbeSize fits TCP's initial window.
const firstProbeSize = 8 << 10

// Client is a session with one origin. It is safe for concurrent use, but sends only one
// release. After any error, only Close is valid.
type Client struct {
	dialer  *transport.Dialer
	address string
	control *connection
	// needsHashes is notified while the origin holds a piece back until it has more hashes.
	needsHashes wakeup.Signal
	keepalives  sync.WaitGroup
}

// Dial returns once the origin is ready.
func Dial(ctx context.Context, dialer *transport.Dialer, address string) (_ *Client, err error) {
	client := &Client{dialer: dialer, address: address, needsHashes: wakeup.NewSignal()}
	if client.control, err = dialConnection(ctx, dialer, address, client.needsHashes); err != nil {
		return nil, err
	}
	if err := client.control.sendPing(ctx); err != nil { // It has closed the connection.
		return nil, err
	}
	client.keepalives.Go(client.control.sendKeepalives)
	return client, nil
}

// Close closes the control connection, which ends the upload.
func (c *Client) Close() {
	c.control.close()
	c.keepalives.Wait()
}

// SendProbe sends up to sizeBytes of padding in requests of doubling size. It returns
// how many bytes the origin has confirmed when ctx ends, a request fails, or all are sent.
func (c *Client) SendProbe(ctx context.Context, sizeBytes int64) (confirmedBytes int64) {
	padding := make([]byte, min(sizeBytes, maxBatchSize))
	for confirmedBytes < sizeBytes {
		size := min(max(confirmedBytes, firstProbeSize), sizeBytes-confirmedBytes, maxBatchSize)
		request := &uploadpb.Request{Kind: &uploadpb.Request_Ping{Ping: &uploadpb.Ping{Padding: padding[:size]}}}
		if _, err := c.control.callOrigin(ctx, request, nil); err != nil {
			break
		}
		confirmedBytes += size
	}
	return confirmedBytes
}

// Inventory is what an origin has, as far as a publication has asked.
type Inventory struct {
	Space

	// Manifests has the requested ones that the origin retains.
	Manifests map[manifest.Digest]*manifest.Manifest
	// NamedRelease is the release that had the requested name before records bound names, or nil.
	NamedRelease *record.Release
}

// GetInventory asks for the manifests with digests, and for releaseName in the default channel.
func (c *Client) GetInventory(ctx context.Context, digests []manifest.Digest, releaseName string) (*Inventory, error) {
	request := &uploadpb.GetManifests{ReleaseName: releaseName}
	for _, digest := range digests {
		request.Digests = append(request.Digests, digest[:])
	}
	response, err := c.control.callOrigin(ctx, &uploadpb.Request{Kind: &uploadpb.Request_GetManifests{GetManifests: request}}, nil)
	if err != nil {
		return nil, err
	}
	inventory := &Inventory{
		Space: Space{AvailableBytes: response.GetAvailableBytes()}, Manifests: map[manifest.Digest]*manifest.Manifest{},
	}
	for _, encoded := range response.GetManifests() {
		// The origin is not trusted with the content of a base release.
		if digest := manifest.ComputeDigest(encoded); slices.Contains(digests, digest) {
			if inventory.Manifests[digest], err = manifest.Parse(encoded); err != nil {
				return nil, err
			}
		}
	}
	inventory.NamedRelease, err = record.DecodeRelease(response.GetNamedRelease())
	return inventory, err
}

// MeasureSpace returns the origin's room for an upload; that of GetInventory is only an upper bound.
// With allowsEviction, it counts the retained releases that the client's credentials could delete.
func (c *Client) MeasureSpace(ctx context.Context, allowsEviction bool) (Space, error) {
	request := &uploadpb.GetManifests{MeasuresSpace: true, AllowsEviction: allowsEviction}
	response, err := c.control.callOrigin(ctx, &uploadpb.Request{Kind: &uploadpb.Request_GetManifests{GetManifests: request}}, nil)
	return Space{AvailableBytes: response.GetAvailableBytes()}, err
}

// FindRelease returns the retained release of channel called name, or nil.
func (c *Client) FindRelease(ctx context.Context, channel, name string) (*record.Release, error) {
	request := &uploadpb.FindRelease{Channel: channel, Name: name}
	response, err := c.control.callOrigin(ctx, &uploadpb.Request{Kind: &uploadpb.Request_FindRelease{FindRelease: request}}, nil)
	if err != nil {
		return nil, err
	}
	return record.DecodeRelease(response.GetNamedRelease())
}

// OpenFile returns a reader of a file of a retained release, valid until ctx ends. Each read costs a round trip.
func (c *Client) OpenFile(ctx context.Context, digest manifest.Digest, fileIndex int) io.ReaderAt {
	return readerAtFunc(func(buffer []byte, offset int64) (readCount int, err error) {
		for part := range slices.Chunk(buffer, maxBatchSize) {
			request := &uploadpb.ReadFile{ManifestDigest: digest[:], FileIndex: uint32(fileIndex), Offset: uint64(offset) + uint64(readCount), Size: uint32(len(part))}
			response, err := c.control.callOrigin(ctx, &uploadpb.Request{Kind: &uploadpb.Request_ReadFile{ReadFile: request}}, nil)
			if err != nil {
				return readCount, err
			}
			if readCount += copy(part, response.GetData()); len(response.GetData()) < len(part) {
				return readCount, io.EOF
			}
		}
		return readCount, nil
	})
}

// ChecksumFile returns the chunking.HashContent of a file of a retained release, which the origin reads whole.
func (c *Client) ChecksumFile(ctx context.Context, digest manifest.Digest, fileIndex int, algorithm manifest.FingerprintAlgorithm) (chunking.ContentHash, error) {
	request := &uploadpb.ChecksumFile{ManifestDigest: digest[:], FileIndex: uint32(fileIndex), FingerprintAlgorithm: uint32(algorithm)}
	response, err := c.control.callOrigin(ctx, &uploadpb.Request{Kind: &uploadpb.Request_ChecksumFile{ChecksumFile: request}}, nil)
	if err == nil && response.ContentHash == nil {
		err = errors.New("the response has no content hash; the origin is older than the command")
	}
	contentHash := chunking.ContentHash{Sum: response.GetContentHash()}
	copy(contentHash.Digest[:], response.GetContentDigest())
	return contentHash, err
}

type readerAtFunc func(buffer []byte, offset int64) (int, error)

func (f readerAtFunc) ReadAt(buffer []byte, offset int64) (int, error) { return f(buffer, offset) }

// FinishUpload returns once the release of SendRelease is durable at the origin. A later call
// fails if the origin has lost a piece of it.
func (c *Client) FinishUpload(ctx context.Context) error {
	_, err := c.control.callOrigin(ctx, &uploadpb.Request{Kind: &uploadpb.Request_Finish{Finish: &uploadpb.Finish{}}}, nil)
	return err
}

// AddRecord returns once the origin has stored committed, or a later record.
func (c *Client) AddRecord(ctx context.Context, committed *record.Record) error {
	request := &uploadpb.AddRecord{Envelope: committed.Envelope}
	_, err := c.control.callOrigin(ctx, &uploadpb.Request{Kind: &uploadpb.Request_AddRecord{AddRecord: request}}, nil)
	return err
}
