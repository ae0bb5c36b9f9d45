package tracker

import (
	"context"
	"slices"
	"sync"
	"time"

	"rackswarm/internal/format/record"
	"rackswarm/internal/format/trackerpb"
	"rackswarm/internal/service/activation/activationpb"
	"rackswarm/internal/service/transport"
)

const (
	attemptCopyTimeout    = 5 * time.Second
	attemptCopyRetryDelay = 2 * time.Second
)

// runAttemptCopier copies the activation attempts of each member once after the start, and once after each change
// of the members. A server announces its failure only while it runs, so a new or emptied tracker may have no other source.
func (t *Tracker) runAttemptCopier(ctx context.Context) {
	var memberAddresses, pendingAddresses []string
	for ctx.Err() == nil {
		changed := t.ledger.WatchChanges()
		if addresses := t.ledger.GetNewest().GetState().Trackers.Addresses; !slices.Equal(addresses, memberAddresses) {
			memberAddresses, pendingAddresses = addresses, record.MergeNames(addresses, memberAddresses)
		}
		// A removed member is called only once more.
		pendingAddresses = slices.DeleteFunc(t.copyAttempts(ctx, pendingAddresses), func(address string) bool { return !slices.Contains(memberAddresses, address) })
		var retry <-chan time.Time
		if len(pendingAddresses) > 0 {
			retry = time.After(attemptCopyRetryDelay)
		}
		select {
		case <-changed:
		case <-retry:
		case <-ctx.Done():
		}
	}
}

// copyAttempts merges the attempts of the trackers at addresses, which may include this one, and returns the addresses that have failed.
func (t *Tracker) copyAttempts(ctx context.Context, addresses []string) (failedAddresses []string) {
	if len(addresses) == 0 {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, attemptCopyTimeout)
	defer cancel()
	dialer := transport.NewDialer(t.credentials, transport.Options{})
	defer dialer.Close()
	var calls sync.WaitGroup
	callErrors := make([]error, len(addresses))
	for index, address := range addresses {
		calls.Go(func() {
			var file activationpb.AttemptFile
			if callErrors[index] = dialer.Call(ctx, address, trackerpb.PathAttempts, &trackerpb.Empty{}, &file, trackerpb.MaxMessageSize); callErrors[index] == nil {
				t.attempts.MergeFile(&file)
				t.logger.Info("activation attempts copied", "tracker", address)
			}
		})
	}
	calls.Wait()
	for index, err := range callErrors {
		if err != nil {
			failedAddresses = append(failedAddresses, addresses[index])
		}
	}
	return failedAddresses
}
