package trackerclient

import (
	"bufio"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"
	"sync"
	"time"

	"github.com/klauspost/compress/zstd"

	"rackswarm/internal/core/fleetstatus"
	"rackswarm/internal/format/trackerpb"
	"rackswarm/internal/service/transport"
	"rackswarm/internal/support/wakeup"
)

// maxDocumentSize limits one decompressed status document, in bytes.
const maxDocumentSize = 128 << 20

// GetStatus returns the merged status documents of the trackers.
func (c *Client) GetStatus(ctx context.Context) (*fleetstatus.Fleet, error) {
	fleets, err := callTrackers(ctx, c.addresses, func(ctx context.Context, address string) (first *fleetstatus.Fleet, err error) {
		err = c.readStatusStream(ctx, address, func(fleet *fleetstatus.Fleet) bool {
			first = fleet
			return false
		})
		return first, err
	})
	if err != nil {
		return nil, err
	}
	return mergeFleets(fleets), nil
}

// statusUpdate is a document from one tracker, or the failure of its stream.
type statusUpdate struct {
	index int // of the tracker
	fleet *fleetstatus.Fleet
	err   error
}

// WatchStatus passes the status to handle at least once a second, and at once when the
// last busy server finishes, until handle returns true or an error. It survives
// tracker restarts, and fails if no tracker answers for RetryTimeout.
func (c *Client) WatchStatus(ctx context.Context, handle func(*fleetstatus.Fleet) (isDone bool, err error)) error {
	var streams sync.WaitGroup
	defer streams.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	updates := make(chan statusUpdate)
	for index := range c.addresses {
		streams.Go(func() { c.followTracker(ctx, index, updates) })
	}

	fleets, failures := make([]*fleetstatus.Fleet, len(c.addresses)), make([]error, len(c.addresses))
	timeout := time.NewTimer(RetryTimeout)
	defer timeout.Stop()
	for {
		select {
		case <-ctx.Done():
			return ctx.Err()
		case <-timeout.C:
			for index, address := range c.addresses {
				failures[index] = fmt.Errorf("tracker %s is %w after %s: %w", address, ErrUnreachable, RetryTimeout, cmp.Or(failures[index], errNoDocument))
			}
			return errors.Join(failures...)
		case update := <-updates:
			fleets[update.index], failures[update.index] = update.fleet, update.err
			if !slices.ContainsFunc(failures, func(err error) bool { return !isPermanent(err) }) {
				return fmt.Errorf("tracker %s: %w", c.addresses[update.index], update.err)
			}
			if update.fleet != nil {
				if isDone, err := handle(mergeFleets(fleets)); isDone || err != nil {
					return err
				}
			}
			if update.fleet != nil || transport.HasStatus(update.err, http.StatusServiceUnavailable) {
				timeout.Reset(RetryTimeout)
			}
		}
	}
}

// followTracker sends the documents and failures of one tracker until ctx is cancelled.
func (c *Client) followTracker(ctx context.Context, index int, updates chan<- statusUpdate) {
	sendUpdate := func(update statusUpdate) bool {
		select {
		case updates <- update:
			return true
		case <-ctx.Done():
			return false
		}
	}
	for {
		err := c.readStatusStream(ctx, c.addresses[index], func(fleet *fleetstatus.Fleet) bool {
			return sendUpdate(statusUpdate{index: index, fleet: fleet})
		})
		if ctx.Err() != nil || !sendUpdate(statusUpdate{index: index, err: err}) || !wakeup.Sleep(ctx, retryDelay) {
			return
		}
	}
}

var errNoDocument = errors.New("no status received")

// readStatusStream passes each document to yield, and returns nil once yield returns false.
func (c *Client) readStatusStream(ctx context.Context, address string, yield func(*fleetstatus.Fleet) bool) error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	watchdog := time.AfterFunc(attemptTimeout, func() { cancel(errNoDocument) })
	defer watchdog.Stop()
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, "https://"+address+trackerpb.PathStatus, nil)
	if err != nil {
		return err
	}
	response, err := c.dialer.GetHTTPClient().Do(request)
	if err != nil {
		return errors.Unwrap(err) // always a *url.Error, whose URL means nothing to a user
	}
	defer response.Body.Close()
	if err := transport.CheckResponse(response); err != nil {
		return err
	}
	return decodeStatusStream(response.Body, func(fleet *fleetstatus.Fleet) bool {
		watchdog.Stop()
		defer watchdog.Reset(attemptTimeout)
		for index := range fleet.Trackers {
			fleet.Trackers[index].Address = address
		}
		return yield(fleet)
	})
}

func decodeStatusStream(stream io.Reader, yield func(*fleetstatus.Fleet) bool) error {
	decompressor, err := zstd.NewReader(stream, zstd.WithDecoderConcurrency(1), zstd.WithDecoderMaxWindow(trackerpb.StatusWindowSize))
	if err != nil {
		return err
	}
	defer decompressor.Close()
	lines := bufio.NewScanner(decompressor)
	lines.Buffer(nil, maxDocumentSize)
	for lines.Scan() && lines.Err() == nil {
		fleet := &fleetstatus.Fleet{}
		if err := json.Unmarshal(lines.Bytes(), fleet); err != nil {
			return fmt.Errorf("decode status: %w", err)
		}
		if fleet.FormatVersion != fleetstatus.FormatVersion {
			return fmt.Errorf("status has format version %d, expected %d", fleet.FormatVersion, fleetstatus.FormatVersion)
		}
		if !yield(fleet) {
			return nil
		}
	}
	return fmt.Errorf("read status: %w", cmp.Or(lines.Err(), io.ErrUnexpectedEOF))
}

// mergeFleets combines the documents of the highest record, and ignores nil
// documents. A node is listed if any of them lists it, and is reachable if any
// of those trackers reaches it.
func mergeFleets(fleets []*fleetstatus.Fleet) *fleetstatus.Fleet {
	fleets = slices.DeleteFunc(slices.Clone(fleets), func(fleet *fleetstatus.Fleet) bool { return fleet == nil })
	merged := *slices.MaxFunc(fleets, func(a, b *fleetstatus.Fleet) int { return a.RecordPosition.Compare(b.RecordPosition) })
	var origins, servers [][]fleetstatus.Node
	merged.Trackers = nil
	for _, fleet := range fleets {
		merged.Trackers = append(merged.Trackers, fleet.Trackers...)
		if fleet.RecordPosition == merged.RecordPosition {
			origins, servers = append(origins, fleet.Origins), append(servers, fleet.Servers)
		}
	}
	merged.Origins, merged.Servers = mergeNodes(origins), mergeNodes(servers)
	merged.SortNodes()
	return &merged
}

// mergeNodes takes the entries of each name from the first list in which the
// name is reachable, so that a duplicate name keeps all its entries.
func mergeNodes(lists [][]fleetstatus.Node) []fleetstatus.Node {
	merged := []fleetstatus.Node{}
	listIndexes := map[string]int{}
	for _, isReachable := range []bool{true, false} {
		for listIndex, nodes := range lists {
			for _, node := range nodes {
				selectedIndex, isSelected := listIndexes[node.Name]
				if (node.State != fleetstatus.StateUnreachable) == isReachable && (!isSelected || selectedIndex == listIndex) {
					listIndexes[node.Name], merged = listIndex, append(merged, node)
				}
			}
		}
	}
	return merged
}
