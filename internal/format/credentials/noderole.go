package credentials

import "errors"

// ErrOperator means that operator credentials were used in place of a node's.
var ErrOperator = errors.New("operator credentials cannot run a tracker, an origin or an agent; use node credentials")

// CheckNodeRole returns an error if the holder has a role other than RoleNode. A process takes a record that a
// node relays as committed, so a key that signs records must not also relay them.
func (i Identity) CheckNodeRole() error {
	switch {
	case i.IsViewer():
		return ErrViewer
	case i.IsPublisher():
		return ErrPublisher
	case i.IsOperator():
		return ErrOperator
	default:
		return nil
	}
}
