package operator

import (
	"context"
	"fmt"
	"slices"
	"strings"

	"rackswarm/internal/format/record"
	"rackswarm/internal/format/trackerpb"
	"rackswarm/internal/service/trackerclient"
)

// AddTracker makes the running tracker at address a member of the group, and returns the members.
func (o *Operator) AddTracker(ctx context.Context, address string) ([]string, error) {
	return o.changeMembers(ctx, record.ActionAddTracker, address, func(found *survey, members []string) ([]string, error) {
		if len(found.findMembers(members, address)) > 0 {
			return members, nil
		}
		added := found.findAnswered(address)
		if added == nil {
			return nil, fmt.Errorf("start the tracker before adding it: %w", found.explainSilence())
		}
		if index := slices.IndexFunc(members, trackerpb.IsLoopbackAddress); index >= 0 && !trackerpb.IsLoopbackAddress(address) {
			return nil, fmt.Errorf("member %s has a loopback address, which other hosts cannot dial; "+
				"run `rackswarm trackers recover` with its network address as --tracker first", members[index])
		}
		if trackerpb.IsLoopbackAddress(address) && !slices.ContainsFunc(members, trackerpb.IsLoopbackAddress) {
			return nil, fmt.Errorf("%s is a loopback address, which the other members cannot dial", address)
		}
		if other := added.Head.Newest.GetState().Trackers; added.Head.GroupProblem == "" && slices.Contains(other.Addresses, address) {
			return nil, fmt.Errorf("tracker %s belongs to another group; empty its data directory, or run `rackswarm trackers recover` with every tracker", address)
		}
		return slices.Sorted(slices.Values(append(members, address))), nil
	})
}

// RemoveTracker takes the tracker at address, which may be down, out of the group, and returns the members.
func (o *Operator) RemoveTracker(ctx context.Context, address string) ([]string, error) {
	return o.changeMembers(ctx, record.ActionRemoveTracker, address, func(found *survey, members []string) ([]string, error) {
		matches := found.findMembers(members, address)
		switch {
		case len(matches) == 0:
			return nil, fmt.Errorf("%s is not a member of the group, whose members are %s", address, strings.Join(members, ", "))
		case len(members) == 1:
			return nil, fmt.Errorf("%s is the last member of the group; add another first", address)
		default:
			return slices.DeleteFunc(members, func(member string) bool { return member == matches[0] }), nil
		}
	})
}

// changeMembers commits the members that edit returns, unless they would have no majority.
func (o *Operator) changeMembers(ctx context.Context, action record.Action, address string,
	edit func(found *survey, members []string) ([]string, error),
) ([]string, error) {
	var found *survey
	committed, err := o.issueRecord(ctx, func(next *record.State) (err error) {
		if found == nil {
			if found, err = o.surveyTrackers(ctx, trackerclient.NewClient(append(slices.Clone(o.trackerAddresses), address), o.dialer)); err != nil {
				return err
			}
		}
		members, err := edit(found, next.Trackers.Addresses)
		if err != nil {
			return err
		}
		silent := slices.DeleteFunc(slices.Clone(members), func(member string) bool { return found.findAnswered(member) != nil })
		if 2*len(silent) >= len(members) {
			return fmt.Errorf("the group would have no majority, since %s cannot be reached", strings.Join(silent, ", "))
		}
		next.Action, next.Trackers.Addresses = action, members
		return nil
	})
	return committed.GetState().Trackers.Addresses, err
}

func (s *survey) findAnswered(address string) *trackerclient.SurveyedTracker {
	for _, tracker := range s.answered {
		if slices.Contains(tracker.Addresses, address) {
			return tracker
		}
	}
	return nil
}

// findMembers returns those of members that are address, or lead to the same tracker.
func (s *survey) findMembers(members []string, address string) []string {
	if slices.Contains(members, address) {
		return []string{address}
	}
	tracker := s.findAnswered(address)
	return slices.DeleteFunc(slices.Clone(members), func(member string) bool { return tracker == nil || !slices.Contains(tracker.Addresses, member) })
}
