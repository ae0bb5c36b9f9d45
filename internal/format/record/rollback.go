package record

// GetLastRollback returns the channel's newest rollback, which may be Active, or nil.
func (c Channel) GetLastRollback() *Release {
	if c.Active != nil && c.Active.IsRollback {
		return c.Active
	}
	return c.ReplacedRollback
}
