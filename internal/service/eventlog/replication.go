package eventlog

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"time"

	"rackswarm/internal/core/consensus"
	"rackswarm/internal/support/wakeup"
)

const (
	copyInterval = 500 * time.Millisecond
	pageTimeout  = 2 * time.Second
)

// runReplication copies the logs of the other members until ctx is cancelled.
func (s *Service) runReplication(ctx context.Context) {
	for wakeup.Sleep(ctx, copyInterval) {
		s.copyEntries(ctx)
	}
}

// copyEntries adds the entries of every member that answers, and then updates s.isSender, s.hasReachedMembers and s.isCutOff.
func (s *Service) copyEntries(ctx context.Context) {
	s.copyMutex.Lock()
	defer s.copyMutex.Unlock()
	members := s.config.ListMembers()
	cursors, hasWebhook, errs := make([]Cursor, len(members)), make([]bool, len(members)), make([]error, len(members))
	var calls sync.WaitGroup
	for index, member := range members {
		if !member.IsSelf {
			calls.Go(func() {
				cursors[index], hasWebhook[index], errs[index] = s.copyFromMember(ctx, member.Address, s.cursors[member.Address])
			})
		}
	}
	calls.Wait()
	s.cursors = map[string]Cursor{}
	for index, member := range members {
		s.cursors[member.Address] = cursors[index]
	}
	ownIndex := slices.IndexFunc(members, func(member consensus.Member) bool { return member.IsSelf })
	s.isSender.Store(ownIndex >= 0 && !slices.Contains(hasWebhook[:ownIndex], true))
	s.hasReachedMembers.Store(len(members) > 0 && cmp.Or(errs...) == nil)
	s.isCutOff.Store(isCutOff(members, errs))
	s.log.deliveryRequests.Notify()
}

// isCutOff reports whether the calls to the leader, or to half of members, have failed with errs. New events then may not arrive.
func isCutOff(members []consensus.Member, errs []error) bool {
	failedCount := 0
	for index, member := range members {
		if errs[index] != nil {
			if failedCount++; member.Role == consensus.RoleLeader || 2*failedCount >= len(members) {
				return true
			}
		}
	}
	return false
}

// copyFromMember copies the log at address from cursor on.
func (s *Service) copyFromMember(ctx context.Context, address string, cursor Cursor) (next Cursor, hasWebhook bool, err error) {
	for {
		pageContext, cancel := context.WithTimeout(ctx, pageTimeout)
		page, err := FetchPage(pageContext, s.dialer, address, cursor)
		if cancel(); err != nil {
			return cursor, false, err
		}
		if s.log.mergeEntries(page.Entries...); !page.HasMore {
			return page.Next, page.HasWebhook, nil
		}
		cursor = page.Next
	}
}
