package trackerclient

import (
	"errors"
	"math/rand/v2"
	"time"

	"rackswarm/internal/service/transport"
)

// refusalRetryDelay is the mean wait after errRefused.
const refusalRetryDelay = 20 * time.Second

var errRefused = errors.New("the tracker has refused the node")

// chooseReconnectDelay returns the wait after a connection that ended with err. A refused
// certificate costs both ends a handshake at each attempt, so it gets the longest delay.
func chooseReconnectDelay(err error) time.Duration {
	if errors.Is(err, errRefused) {
		return refusalRetryDelay/2 + rand.N(refusalRetryDelay)
	}
	if transport.IsAuthenticationError(err) {
		return maxReconnectDelay
	}
	return minReconnectDelay + rand.N(maxReconnectDelay-minReconnectDelay)
}
