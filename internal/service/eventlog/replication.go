package eventlog

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"sync"
	"time"

	"rackswarm/internal/core/consensus"
	"rackswarm/internal/format/record"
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

// copyEntries adds the entries of every member that answers, and then updates s.isSender, s.hasReachedMembers, s.isCutOff and s.checkpoint.
func (s *Service) copyEntries(ctx context.Context) (hasReachedMajority bool) {
	s.copyMutex.Lock()
	defer s.copyMutex.Unlock()
	members := s.config.ListMembers()
	pages, errs := make([]Page, len(members)), make([]error, len(members))
	var calls sync.WaitGroup
	for index, member := range members {
		if member.IsSelf {
			pages[index] = s.log.readPage(Cursor{LogID: s.log.id, Index: math.MaxInt})
		} else {
			calls.Go(func() { pages[index], errs[index] = s.copyFromMember(ctx, member.Address, s.cursors[member.Address]) })
		}
	}
	calls.Wait()
	s.cursors = map[string]Cursor{}
	savedCheckpoints := make([]int64, len(members))
	for index, member := range members {
		s.cursors[member.Address], savedCheckpoints[index] = pages[index].Next, pages[index].SavedCheckpoint
	}
	s.updateCheckpoint(savedCheckpoints)
	ownIndex := slices.IndexFunc(members, func(member consensus.Member) bool { return member.IsSelf })
	s.hasReachedMembers.Store(len(members) > 0 && cmp.Or(errs...) == nil)
	s.isCutOff.Store(ownIndex < 0 || isCutOff(members, errs))
	s.isSender.Store(!s.isCutOff.Load() && !slices.ContainsFunc(pages[:ownIndex], func(page Page) bool { return page.HasWebhook }))
	s.log.deliveryRequests.Notify()
	return !s.isCutOff.Load()
}

// isCutOff reports whether the calls to the leader, or to half of members, have failed with errs. New events then may not arrive.
func isCutOff(members []consensus.Member, errs []error) bool {
	failedCount := 0
	for index, member := range members {
		if errs[index] != nil {
			isLeader := member.Role == consensus.RoleLeader && !errors.Is(errs[index], record.ErrOtherFleet) // That one leads its own group.
			if failedCount++; isLeader || 2*failedCount >= len(members) {
				return true
			}
		}
	}
	return false
}

// copyFromMember copies the log at address from cursor on, and returns its last page. After an error, that has only Next.
func (s *Service) copyFromMember(ctx context.Context, address string, cursor Cursor) (Page, error) {
	for {
		pageContext, cancel := context.WithTimeout(ctx, pageTimeout)
		page, err := FetchPage(pageContext, s.dialer, address, cursor)
		if cancel(); err == nil {
			err = s.mergePage(page)
		}
		if err != nil {
			return Page{Next: cursor}, err
		}
		if !page.HasMore {
			return page, nil
		}
		cursor = page.Next
	}
}

// mergePage refuses the page of another fleet's tracker, which may have taken the address of a member.
func (s *Service) mergePage(page Page) error {
	if fleetName := s.config.Ledger.GetFleetName(); page.FleetName != "" && page.FleetName != fleetName {
		return fmt.Errorf("%w: the page belongs to fleet %.100q, expected %q", record.ErrOtherFleet, page.FleetName, fleetName)
	}
	s.log.mergeEntries(page.Entries...)
	return nil
}
