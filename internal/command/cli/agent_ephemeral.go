package cli

import (
	"errors"
	"fmt"
	"time"
)

const defaultExpireAfter = 5 * time.Minute

// ephemeralFlags are those of an agent whose host is not expected to return.
type ephemeralFlags struct {
	Ephemeral   bool      `help:"Leave the fleet on a clean exit, and expire when silent. --wait omits unreachable ephemeral servers unless they are the majority. Steps, slots and halts count them like any other."`
	ExpireAfter *duration `help:"With --ephemeral, the silence after which the trackers remove the server (default: 5m)." placeholder:"DURATION"`
}

func (f *ephemeralFlags) checkExpiry() error {
	switch {
	case f.ExpireAfter != nil && !f.Ephemeral:
		return errors.New("--expire-after requires --ephemeral; other servers never expire")
	case f.Ephemeral && f.getExpireAfter() < time.Second:
		return fmt.Errorf("--expire-after %s: expected at least 1s", f.getExpireAfter())
	}
	return nil
}

// getExpireAfter returns agent.Config.ExpireAfter.
func (f *ephemeralFlags) getExpireAfter() time.Duration {
	switch {
	case !f.Ephemeral:
		return 0
	case f.ExpireAfter == nil:
		return defaultExpireAfter
	}
	return time.Duration(*f.ExpireAfter)
}
