package trackerclient

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/protobuf/proto"

	"rackswarm/internal/format/record"
	"rackswarm/internal/format/topology"
	"rackswarm/internal/format/trackerpb"
	"rackswarm/internal/service/transport"
)

// Client makes the calls of an operator command. Each call goes to every
// tracker and needs one answer. A tracker answers only once it has caught up.
type Client struct {
	addresses []string
	dialer    *transport.Dialer
	history   historySelection
	// hasAwaitedOutsiders is set once a call has waited for the addresses that are not members of the group.
	hasAwaitedOutsiders atomic.Bool
	// areOutsidersChecked is set once checkSilentOutsiders has passed.
	areOutsidersChecked atomic.Bool
	// isStaleByAddress reports whether the last snapshot of a tracker had a group that it cannot commit with.
	isStaleByAddress sync.Map
	getVerifier      func() *record.Verifier
}

// NewClient returns a client of the trackers at addresses. dialer must hold operator credentials.
func NewClient(addresses []string, dialer *transport.Dialer) *Client {
	return &Client{addresses: addresses, dialer: dialer, getVerifier: sync.OnceValue(func() *record.Verifier { return record.NewVerifier(dialer.GetCredentials()) })}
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
	// ServerCount servers are known, of which ReachableServerCount report.
	ServerCount, ReachableServerCount int
	// GroupProblem is why the tracker cannot commit a record, or empty.
	GroupProblem string
	// Forks are the heads of the fleet's other histories, and Strays those of nodes of other fleets.
	Forks, Strays []*record.Record
	// Warnings describe Forks and Strays.
	Warnings []string
	// IsMinority is set if most servers follow one of Forks.
	IsMinority bool
	// IsRecoveryAccepted is set if a child of Newest, other than a recovery, should set that field of record.State.
	IsRecoveryAccepted bool

	address string // of the tracker, unless several are merged
}

// HasGroup reports whether the fleet has formed its tracker group.
func (h *Head) HasGroup() bool { return h.Newest.HasGroup() }

// GetHead returns the highest record of one history, and all origins that the trackers know. It needs no majority, and so may be stale.
func (c *Client) GetHead(ctx context.Context) (*Head, error) {
	selectGracePeriod := func(head *Head) time.Duration { return c.selectGracePeriod(head.Newest.GetState()) }
	heads, err := callTrackersWithGrace(ctx, c.addresses, selectGracePeriod, func(ctx context.Context, address string) (*Head, error) {
		return c.requestHead(ctx, address, trackerpb.HeadRequest_CONSISTENCY_LOCAL)
	})
	if err != nil {
		return nil, err
	}
	c.hasAwaitedOutsiders.Store(true)
	for index, head := range heads {
		for _, other := range heads[:index] {
			if err := CheckSameFleet(other.Newest, head.Newest); err != nil {
				return nil, err
			}
		}
	}
	if heads, err = c.filterHeads(heads); err != nil {
		return nil, err
	}
	merged := &Head{GroupProblem: heads[0].GroupProblem}
	for _, head := range heads {
		if head.GroupProblem == "" {
			merged.GroupProblem = ""
		}
		merged.Newest = record.SelectNewer(merged.Newest, head.Newest)
		merged.Forks, merged.Warnings = slices.Concat(merged.Forks, head.Forks), record.MergeNames(merged.Warnings, head.Warnings)
		merged.ServerCount = max(merged.ServerCount, head.ServerCount)
		merged.ReachableServerCount = max(merged.ReachableServerCount, head.ReachableServerCount)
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

func (c *Client) requestHead(ctx context.Context, address string, consistency trackerpb.HeadRequest_Consistency) (*Head, error) {
	var response trackerpb.Head
	base, request := c.getVerifier().GetLast(), &trackerpb.HeadRequest{Consistency: consistency, TrackerAddress: address}
	if base != nil {
		request.BaseDigest = base.Digest[:]
	}
	if err := c.call(ctx, address, trackerpb.PathHead, request, &response); err != nil {
		return nil, err
	}
	return c.decodeHead(address, &response, base)
}

func (c *Client) decodeHead(address string, response *trackerpb.Head, bases ...*record.Record) (head *Head, err error) {
	head = &Head{
		ServerCount: int(response.GetServerCount()), ReachableServerCount: int(response.GetReachableServerCount()), GroupProblem: response.GetGroup().GetProblem(),
		Warnings:           response.GetWarnings(),
		IsMinority:         response.GetIsMinority(),
		IsRecoveryAccepted: response.GetIsRecoveryAccepted(),
		address:            address,
	}
	for _, origin := range response.GetOrigins() {
		member := origin.GetMember().ToTopologyMember()
		member.IsOrigin = true
		head.Origins = append(head.Origins, Origin{Member: member, IsReady: origin.GetIsReady(), Reason: origin.GetReason()})
	}
	if head.Forks, err = c.verifyRecords(response.GetForkEnvelopes()); err != nil {
		return nil, err
	}
	if head.Strays, err = c.verifyRecords(response.GetStrayEnvelopes()); err != nil {
		return nil, err
	}
	if head.Newest, err = c.verifyRecord(response.GetEnvelope(), bases...); head.Newest != nil {
		// The command's connections, to origins too, then obey the fleet's revocations.
		c.dialer.GetCredentials().Revoke(head.Newest.State.Position.Generation, head.Newest.RevokedSerials)
	}
	return head, err
}

func (c *Client) verifyRecords(envelopes [][]byte) (records []*record.Record, _ error) {
	for _, envelope := range envelopes {
		verified, err := c.getVerifier().Verify(envelope)
		if err != nil {
			return nil, err
		}
		records = append(records, verified)
	}
	return records, nil
}

// verifyRecord returns nil for an empty envelope. It may be a patch against one of bases.
func (c *Client) verifyRecord(envelope []byte, bases ...*record.Record) (verified *record.Record, err error) {
	if len(envelope) > 0 {
		verified, err = c.getVerifier().Verify(envelope, bases...)
	}
	return verified, err
}

// ListRecords returns the verified records of one history that the trackers retain, oldest first.
func (c *Client) ListRecords(ctx context.Context) ([]*record.Record, error) {
	type trackerHistory struct {
		address string
		records []*record.Record
		newest  *record.Record
	}
	selectGracePeriod := func(history trackerHistory) time.Duration {
		return c.selectReadGracePeriod(history.newest.GetState(), "")
	}
	histories, err := callTrackersWithGrace(ctx, c.addresses, selectGracePeriod, func(ctx context.Context, address string) (history trackerHistory, err error) {
		var response trackerpb.Records
		if err := c.call(ctx, address, trackerpb.PathRecords, &trackerpb.Empty{}, &response); err != nil {
			return history, err
		}
		if history.records, err = c.verifyRecords(response.GetEnvelopes()); len(history.records) > 0 {
			history.address, history.newest = address, history.records[len(history.records)-1]
		}
		return history, err
	})
	c.hasAwaitedOutsiders.Store(true)
	for index, history := range histories {
		for _, other := range histories[:index] {
			err = cmp.Or(err, CheckSameFleet(other.newest, history.newest))
		}
		c.observeNewest(ctx, history.address, history.newest)
	}
	var records []*record.Record
	var conflict error
	for _, history := range histories {
		if err := c.history.checkTracker(history.address); err != nil {
			conflict = err
		} else {
			records = append(records, history.records...)
		}
	}
	if len(records) == 0 {
		return nil, cmp.Or(err, conflict)
	}
	return sortDistinctRecords(records), err
}

func (c *Client) call(ctx context.Context, address, path string, request, response proto.Message) error {
	return c.dialer.Call(ctx, address, path, request, response, trackerpb.MaxMessageSize)
}
