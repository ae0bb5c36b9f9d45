package trackerclient

import (
	"math/rand/v2"
	"time"

	"rackswarm/internal/service/transport"
)

// chooseReconnectDelay returns the wait after a connection that ended with err. A refused
// certificate costs both ends a handshake at each attempt, so it gets the longest delay.
func chooseReconnectDelay(err error) time.Duration {
	if transport.IsAuthenticationError(err) {
		return maxReconnectDelay
	}
	return minReconnectDelay + rand.N(maxReconnectDelay-minReconnectDelay)
}
