package record

import (
	"slices"

	"rackswarm/internal/format/topology"
)

// FindHookRetry returns the position of the last retry-hook command that concerns member, or zero.
func (c Channel) FindHookRetry(member topology.Member) Position {
	if len(c.HookRetrySelectors) == 0 || slices.ContainsFunc(c.HookRetrySelectors, func(selector Selector) bool { return selector.Matches(member) }) {
		return c.HookRetryPosition
	}
	for _, retry := range slices.Backward(c.EarlierHookRetries) {
		if retry.Server == "" || retry.Server == member.Name {
			return retry.Position
		}
	}
	return Position{}
}

// FindNamedHookRetry returns the position of the last retry-hook that names the server called nodeName, or zero.
func (c Channel) FindNamedHookRetry(nodeName string) Position {
	if slices.Contains(c.HookRetrySelectors, Selector{Server: nodeName}) {
		return c.HookRetryPosition
	}
	for _, retry := range slices.Backward(c.EarlierHookRetries) {
		if retry.Server == nodeName {
			return retry.Position
		}
	}
	return Position{}
}
