package record

// FindLastRollback returns the channel's newest rollback, which may be Active. It returns nil if there
// is none, or if a later rollout of the release called runningName has undone it.
func (c Channel) FindLastRollback(runningName string) *Release {
	for _, release := range c.ListFallbackCandidates() {
		if release == c.ReplacedRollback || release == c.Active && release.IsRollback {
			return release
		}
		if release.Name == runningName {
			break
		}
	}
	return nil
}
