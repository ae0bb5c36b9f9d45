package activation

import (
	"context"
	"testing"
	"testing/synctest"

	"rackswarm/test/knownissue"
)

func TestDrainWithoutAnAdopterIsRemembered(t *testing.T) {
	var err error
	activator := newTestServer(t, "true").openActivator()
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithTimeout(t.Context(), 2*delegationRetryDelay)
		defer cancel()
		err = activator.delegateDrain(ctx)
	})
	knownissue.ExpectFailure(t, "an agent forgets a drain that no channel has a hook and a release to end", err == nil)
}
