package record

import (
	"errors"
	"fmt"
	"slices"

	"rackswarm/internal/format/record/recordpb"
	"rackswarm/internal/format/topology"
)

// DefaultChannel is the channel of commands and agents that name none, and of version 1 records.
const DefaultChannel = "default"

// The actions that concern one channel.
const (
	ActionReserve       Action = "reserve"
	ActionRenew         Action = "renew"
	ActionWithdraw      Action = "withdraw"
	ActionUpload        Action = "upload"
	ActionStage         Action = "stage"
	ActionPublish       Action = "publish"
	ActionActivate      Action = "activate"
	ActionDeploy        Action = "deploy"
	ActionRollback      Action = "rollback"
	ActionClearHalt     Action = "clear-halt"
	ActionRetryHook     Action = "retry-hook"
	ActionRemoveChannel Action = "remove-channel"
	ActionDeleteRelease Action = "delete-release"
)

// Channel is the state of one independent sequence of releases.
type Channel struct {
	// Active is the release on which every subscribed server converges.
	Active *Release
	// Plan is immutable, and applies only if GetPlan returns it.
	Plan *Plan
	// Staged is durable at the origin, and activated only where Canaries match.
	Staged   *Release
	Canaries []Selector
	// EarlierCanaries are in descending order of position, and all above Active.
	EarlierCanaries []EarlierCanary
	// RehashSelectors are those of the canary steps without --skip-rehash, for the release at RehashPosition.
	// They outlast its promotion. The slice is immutable.
	RehashPosition  Position
	RehashSelectors []Selector
	// ReplacedRollback is the last rollback, once another release has replaced it as Active. It has withdrawn
	// every release at a lower position, so it still binds a server that cannot activate a later one.
	ReplacedRollback *Release
	// Reselections are the replaced rollouts that have returned to an earlier release, in descending order of position: each rollback
	// that a server may have missed, and each later activation that undoes one for the servers that have kept its release.
	Reselections []Release
	// Publications are those that may still commit, in ascending order of Position.
	Publications []Publication
	// Recent holds the last MaxRecentCount releases, newest first.
	Recent []Release
	// Retained has one release for each content that the origins keep, the last committed first. Read it with ListRetained.
	Retained []Release
	// RetainedCount is the argument of SelectRetained at a commit. It is zero until a command has set Retained.
	RetainedCount int
	// PastRollouts are in descending order of Release.Position.
	PastRollouts []PastRollout
	// Moves are those of all recoveries. The slice is immutable.
	Moves []Move

	// HaltClearedPosition is the position of the last record of ActionClearHalt. A failed
	// activation that began under a lower record no longer counts towards a halt.
	HaltClearedPosition Position
	// HookRetryPosition is the position of the last record of ActionRetryHook. A server whose hook failed
	// under a lower record runs it again if one of HookRetrySelectors matches, or if there are none.
	HookRetryPosition  Position
	HookRetrySelectors []Selector
	// EarlierHookRetries precede HookRetryPosition, and are in ascending order of Position.
	EarlierHookRetries []HookRetry
}

// SelectRelease returns the release that member should have active, or nil.
func (c Channel) SelectRelease(member topology.Member) *Release {
	if c.Staged != nil && matchesAny(c.Canaries, member) {
		return c.Staged
	}
	return c.Active
}

// ListReleases returns the active and the staged release, where they exist, and then the uploads.
func (c Channel) ListReleases() []*Release {
	return slices.DeleteFunc(append([]*Release{c.Active, c.Staged}, c.ListUploads()...), func(release *Release) bool { return release == nil })
}

func (c Channel) clone() Channel {
	c.Active, c.Staged, c.Canaries, c.Recent = clonePointer(c.Active), clonePointer(c.Staged), slices.Clone(c.Canaries), slices.Clone(c.Recent)
	c.Publications, c.HookRetrySelectors = slices.Clone(c.Publications), slices.Clone(c.HookRetrySelectors)
	c.PastRollouts, c.EarlierHookRetries = slices.Clone(c.PastRollouts), slices.Clone(c.EarlierHookRetries)
	c.ReplacedRollback, c.Reselections = clonePointer(c.ReplacedRollback), slices.Clone(c.Reselections)
	c.Retained = slices.Clone(c.Retained)
	c.EarlierCanaries = slices.Clone(c.EarlierCanaries) // their selectors are immutable
	for index := range c.Publications {
		c.Publications[index].Upload = clonePointer(c.Publications[index].Upload)
	}
	return c
}

func clonePointer[T any](value *T) *T {
	if value == nil {
		return nil
	}
	return new(*value)
}

func encodeChannel(name string, channel Channel) *recordpb.Channel {
	message := &recordpb.Channel{
		Name:                name,
		Active:              EncodeRelease(channel.Active),
		Plan:                encodePlan(channel.GetPlan()),
		Staged:              EncodeRelease(channel.Staged),
		HaltClearedPosition: EncodePosition(channel.HaltClearedPosition),
		Canaries:            encodeSelectors(channel.Canaries),
		HookRetryPosition:   EncodePosition(channel.HookRetryPosition),
		HookRetrySelectors:  encodeSelectors(channel.HookRetrySelectors),
		ReplacedRollback:    EncodeRelease(channel.ReplacedRollback),
		RehashPosition:      EncodePosition(channel.RehashPosition),
		RehashSelectors:     encodeSelectors(channel.RehashSelectors),
		Moves:               encodeMoves(channel.Moves),
		Retained:            encodeRetained(channel.Retained),
		RetainedCount:       uint32(channel.RetainedCount),
	}
	for _, publication := range channel.Publications {
		list := &message.Publications
		if publication.IsInterrupted {
			list = &message.InterruptedPublications // A reader that ignores the field must not find a lease.
		}
		*list = append(*list, &recordpb.Publication{
			ReleaseName: publication.ReleaseName, Upload: EncodeRelease(publication.Upload),
			Position: EncodePosition(publication.Position), RenewedPosition: EncodePosition(publication.RenewedPosition),
			InheritedRank: EncodePosition(publication.InheritedRank), IsRankVerified: publication.IsRankVerified,
		})
	}
	for _, canary := range channel.EarlierCanaries {
		message.EarlierCanaries = append(message.EarlierCanaries, &recordpb.EarlierCanary{Release: EncodeRelease(&canary.Release), Selectors: encodeSelectors(canary.Selectors)})
	}
	for _, rollout := range channel.PastRollouts {
		message.PastRollouts = append(message.PastRollouts, &recordpb.PastRollout{Release: EncodeRelease(&rollout.Release), Outcome: rollout.Outcome, IsGood: rollout.IsGood, HadNoPlan: rollout.HadNoPlan})
	}
	for _, retry := range channel.EarlierHookRetries {
		message.EarlierHookRetries = append(message.EarlierHookRetries, &recordpb.HookRetry{Position: EncodePosition(retry.Position), Server: retry.Server})
	}
	for _, release := range channel.Reselections {
		message.Reselections = append(message.Reselections, EncodeRelease(&release))
	}
	for _, release := range channel.Recent {
		message.Recent = append(message.Recent, EncodeRelease(&release))
	}
	return message
}

func decodeChannel(message *recordpb.Channel) (Channel, error) {
	var problems []error
	decodeRelease := func(encoded *recordpb.Release) *Release {
		release, err := DecodeRelease(encoded)
		problems = append(problems, err)
		return release
	}
	channel := Channel{
		Active:              decodeRelease(message.GetActive()),
		Plan:                decodePlan(message.GetPlan(), decodeRelease),
		Staged:              decodeRelease(message.GetStaged()),
		HaltClearedPosition: DecodePosition(message.GetHaltClearedPosition()),
		Canaries:            decodeSelectors(message.GetCanaries()),
		HookRetryPosition:   DecodePosition(message.GetHookRetryPosition()),
		HookRetrySelectors:  decodeSelectors(message.GetHookRetrySelectors()),
		ReplacedRollback:    decodeRelease(message.GetReplacedRollback()),
		RehashPosition:      DecodePosition(message.GetRehashPosition()),
		RehashSelectors:     decodeSelectors(message.GetRehashSelectors()),
		Moves:               decodeMoves(message.GetMoves()),
		Retained:            decodeRetained(message.GetRetained(), decodeRelease),
		RetainedCount:       int(message.GetRetainedCount()),
	}
	for index, publication := range slices.Concat(message.GetInterruptedPublications(), message.GetPublications()) {
		channel.Publications = append(channel.Publications, Publication{
			ReleaseName: publication.GetReleaseName(), Upload: decodeRelease(publication.GetUpload()),
			Position: DecodePosition(publication.GetPosition()), RenewedPosition: DecodePosition(publication.GetRenewedPosition()),
			InheritedRank: DecodePosition(publication.GetInheritedRank()), IsRankVerified: publication.GetIsRankVerified(), IsInterrupted: index < len(message.GetInterruptedPublications()),
		})
	}
	slices.SortStableFunc(channel.Publications, func(a, b Publication) int { return a.Position.Compare(b.Position) })
	for _, canary := range message.GetEarlierCanaries() {
		if release := decodeRelease(canary.GetRelease()); release != nil {
			channel.EarlierCanaries = append(channel.EarlierCanaries, EarlierCanary{Release: *release, Selectors: decodeSelectors(canary.GetSelectors())})
		}
	}
	for _, rollout := range message.GetPastRollouts() {
		if release := decodeRelease(rollout.GetRelease()); release != nil {
			channel.PastRollouts = append(channel.PastRollouts, PastRollout{Release: *release, Outcome: rollout.GetOutcome(), IsGood: rollout.GetIsGood(), HadNoPlan: rollout.GetHadNoPlan()})
		}
	}
	for _, retry := range message.GetEarlierHookRetries() {
		channel.EarlierHookRetries = append(channel.EarlierHookRetries, HookRetry{Position: DecodePosition(retry.GetPosition()), Server: retry.GetServer()})
	}
	decodeReleases := func(messages []*recordpb.Release) (releases []Release) {
		for _, encoded := range messages {
			if release := decodeRelease(encoded); release != nil {
				releases = append(releases, *release)
			}
		}
		return releases
	}
	channel.Recent, channel.Reselections = decodeReleases(message.GetRecent()), decodeReleases(message.GetReselections())
	// Before version 3, a channel had one upload, which was never renewed.
	if upload := decodeRelease(message.GetUploading()); upload != nil && len(channel.Publications) == 0 {
		channel.Publications = []Publication{{ReleaseName: upload.Name, Position: upload.Position, RenewedPosition: upload.Position, Upload: upload}}
	}
	return channel, errors.Join(problems...)
}

func (c Channel) validate(recordPosition Position) error {
	switch {
	case len(c.Recent) > MaxRecentCount:
		return fmt.Errorf("%d recent releases exceed the limit of %d", len(c.Recent), MaxRecentCount)
	case len(c.Canaries) > MaxCanaryCount:
		return fmt.Errorf("%d canary selectors exceed the limit of %d", len(c.Canaries), MaxCanaryCount)
	case len(c.HookRetrySelectors) > MaxCanaryCount:
		return fmt.Errorf("%d selectors of a hook retry exceed the limit of %d", len(c.HookRetrySelectors), MaxCanaryCount)
	case len(c.RehashSelectors) > MaxCanaryCount:
		return fmt.Errorf("%d selectors of a rehash exceed the limit of %d", len(c.RehashSelectors), MaxCanaryCount)
	case len(c.Publications) > MaxPublicationCount:
		return fmt.Errorf("%d publications exceed the limit of %d", len(c.Publications), MaxPublicationCount)
	case c.HookRetryPosition.Compare(recordPosition) > 0:
		return fmt.Errorf("hook retry %s is above its record's position %s", c.HookRetryPosition, recordPosition)
	case c.Active != nil && c.Active.IsDraft, c.Staged != nil && c.Staged.IsDraft:
		return errors.New("the active or the staged release is a draft")
	case c.HaltClearedPosition.Compare(recordPosition) > 0:
		return fmt.Errorf("cleared halt %s is above its record's position %s", c.HaltClearedPosition, recordPosition)
	}
	problems := []error{
		c.validateRetained(recordPosition), c.Active.validate(recordPosition), c.Staged.validate(recordPosition), c.ReplacedRollback.validate(recordPosition),
		validateEarlierCanaries(c.EarlierCanaries, recordPosition), c.Plan.validate(recordPosition), validateReselections(c.Reselections, recordPosition),
		validatePastRollouts(c.PastRollouts, recordPosition), validateHookRetries(c.EarlierHookRetries, recordPosition), validateMoves(c.Moves, recordPosition),
	}
	for _, release := range c.Recent {
		problems = append(problems, release.validate(recordPosition))
	}
	for _, selector := range slices.Concat(c.Canaries, c.HookRetrySelectors, c.RehashSelectors) {
		problems = append(problems, selector.validate())
	}
	for _, publication := range c.Publications {
		problems = append(problems, publication.validate(recordPosition))
	}
	return errors.Join(problems...)
}
