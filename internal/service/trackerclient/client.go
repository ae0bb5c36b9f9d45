package trackerclient

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"rackswarm/internal/format/record"
	"rackswarm/internal/format/topology"
	"rackswarm/internal/format/trackerpb"
	"rackswarm/internal/service/transport"
	"rackswarm/internal/support/wakeup"
)

// removalTimeout is how long RemoveNode waits for a node to become unreachable.
// The first attempt makes the trackers probe the node.
const removalTimeout = trackerpb.ProbeTimeout + time.Second

// Client makes the calls of an operator command. Each call goes to every
// tracker and needs one answer. A tracker answers only once it has caught up.
type Client struct {
	addresses []string
	dialer    *transport.Dialer
}

// NewClient returns a client of the trackers at addresses. dialer must hold operator credentials.
func NewClient(addresses []string, dialer *transport.Dialer) *Client {
	return &Client{addresses: addresses, dialer: dialer}
}

// Origin is an origin that a tracker knows.
type Origin struct {
	topology.Member

	IsReady bool
	Reason  string // why it is not ready, if known
}

// Head is what a command needs before it signs a record.
type Head struct {
	Newest  *record.Record // verified; nil if the fleet has no record
	Origins []Origin       // the ready ones first

	serverCount, reachableServerCount int // the highest counts of any tracker
}

// CheckQuorum returns an error unless a tracker reaches more than half of the
// servers. A partition or a lost disk may otherwise hide records above Newest.
func (h *Head) CheckQuorum() error {
	switch {
	case h.serverCount == 0:
		return errors.New("the trackers know no server, so unless the fleet is new their state is stale")
	case 2*h.reachableServerCount <= h.serverCount:
		return fmt.Errorf("the trackers reach only %d of %d servers, so their newest record may be stale", h.reachableServerCount, h.serverCount)
	default:
		return nil
	}
}

// GetHead returns the highest record and all origins that the trackers know.
func (c *Client) GetHead(ctx context.Context) (*Head, error) {
	heads, err := callTrackers(ctx, c.addresses, func(ctx context.Context, address string) (*Head, error) {
		var response trackerpb.Head
		if err := c.call(ctx, address, trackerpb.PathHead, &trackerpb.Empty{}, &response); err != nil {
			return nil, err
		}
		return c.decodeHead(&response)
	})
	if err != nil {
		return nil, err
	}
	merged := &Head{}
	for _, head := range heads {
		merged.Newest = record.SelectNewer(merged.Newest, head.Newest)
		merged.serverCount = max(merged.serverCount, head.serverCount)
		merged.reachableServerCount = max(merged.reachableServerCount, head.reachableServerCount)
	}
	for _, isReady := range []bool{true, false} {
		for _, head := range heads {
			for _, origin := range head.Origins {
				if origin.IsReady == isReady && !slices.ContainsFunc(merged.Origins, func(other Origin) bool { return other.Member == origin.Member }) {
					merged.Origins = append(merged.Origins, origin)
				}
			}
		}
	}
	return merged, nil
}

func (c *Client) decodeHead(response *trackerpb.Head) (head *Head, err error) {
	head = &Head{serverCount: int(response.GetServerCount()), reachableServerCount: int(response.GetReachableServerCount())}
	for _, origin := range response.GetOrigins() {
		member := origin.GetMember().ToTopologyMember()
		member.IsOrigin = true
		head.Origins = append(head.Origins, Origin{Member: member, IsReady: origin.GetIsReady(), Reason: origin.GetReason()})
	}
	if envelope := response.GetEnvelope(); len(envelope) > 0 {
		head.Newest, err = record.Verify(c.dialer.GetCredentials(), envelope)
	}
	return head, err
}

// SubmitRecord returns once a tracker has stored envelope or holds a higher
// record. The tracker then pushes it to every node.
func (c *Client) SubmitRecord(ctx context.Context, envelope []byte) error {
	_, err := callTrackers(ctx, c.addresses, func(ctx context.Context, address string) (struct{}, error) {
		return struct{}{}, c.call(ctx, address, trackerpb.PathSubmit, &trackerpb.SubmitRecordRequest{Envelope: envelope}, &trackerpb.Empty{})
	})
	return err
}

// ListRecords returns the verified records that the trackers retain, oldest first.
func (c *Client) ListRecords(ctx context.Context) ([]*record.Record, error) {
	histories, err := callTrackers(ctx, c.addresses, func(ctx context.Context, address string) ([]*record.Record, error) {
		var response trackerpb.Records
		if err := c.call(ctx, address, trackerpb.PathRecords, &trackerpb.Empty{}, &response); err != nil {
			return nil, err
		}
		var history []*record.Record
		for _, envelope := range response.GetEnvelopes() {
			verified, err := record.Verify(c.dialer.GetCredentials(), envelope)
			if err != nil {
				return nil, err
			}
			history = append(history, verified)
		}
		return history, nil
	})
	records := slices.Concat(histories...)
	slices.SortFunc(records, record.ComparePositions)
	return slices.CompactFunc(records, func(a, b *record.Record) bool { return record.ComparePositions(a, b) == 0 }), err
}

// Errors of RemoveNode.
var (
	ErrUnknownNode    = errors.New("no node has this name")
	ErrStillReporting = errors.New("the node is still reporting, and would be added again; stop it first")
)

// RemoveNode removes an unreachable node from the fleet. It is idempotent. The
// node is added again if it reconnects.
func (c *Client) RemoveNode(ctx context.Context, name string) error {
	for deadline := time.Now().Add(removalTimeout); ; {
		err := c.requestRemoval(ctx, name)
		if err == nil {
			return nil
		}
		if !errors.Is(err, ErrStillReporting) || time.Now().After(deadline) || !wakeup.Sleep(ctx, retryDelay) {
			return fmt.Errorf("remove node %q: %w", name, err)
		}
	}
}

func (c *Client) requestRemoval(ctx context.Context, name string) error {
	outcomes, err := callTrackers(ctx, c.addresses, func(ctx context.Context, address string) (trackerpb.RemoveNodeResponse_Outcome, error) {
		var response trackerpb.RemoveNodeResponse
		err := c.call(ctx, address, trackerpb.PathRemoveNode, &trackerpb.RemoveNodeRequest{Name: name}, &response)
		return response.GetOutcome(), err
	})
	switch {
	case err != nil:
		return err
	case slices.Contains(outcomes, trackerpb.RemoveNodeResponse_OUTCOME_STILL_REPORTING):
		return ErrStillReporting
	case slices.Contains(outcomes, trackerpb.RemoveNodeResponse_OUTCOME_REMOVED):
		return nil
	default:
		return ErrUnknownNode
	}
}

func (c *Client) call(ctx context.Context, address, path string, request, response proto.Message) error {
	return c.dialer.Call(ctx, address, path, request, response, trackerpb.MaxMessageSize)
}
