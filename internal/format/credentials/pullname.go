package credentials

import (
	"crypto/rand"
	"fmt"
	"strings"
)

// CanPull reports whether the holder may download releases without being a node.
func (i Identity) CanPull() bool { return i.IsDownloader() || i.IsOperator() }

// NewPullName returns a random name that CheckPullName accepts.
func (i Identity) NewPullName() string { return i.getPullNamePrefix() + rand.Text() }

// CheckPullName returns an error unless name is that of a pull with this certificate. So a pull cannot pose as a node, or as the pull of another holder.
func (i Identity) CheckPullName(name string) error {
	if !i.CanPull() || !strings.HasPrefix(name, i.getPullNamePrefix()) {
		return fmt.Errorf("%.300q is not the name of a pull with the %s certificate %s", name, i.Role, i.Serial)
	}
	return nil
}

func (i Identity) getPullNamePrefix() string { return "pull/" + i.Serial + "/" }
