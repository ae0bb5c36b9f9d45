package trackerclient

import (
	"io"
	"time"

	"golang.org/x/sync/errgroup"

	"rackswarm/internal/format/trackerpb"
	"rackswarm/internal/service/transport"
)

// departureTimeout bounds the delay that an unresponsive tracker adds to a shutdown.
const departureTimeout = 500 * time.Millisecond

// announceDeparture tells the tracker that the node shuts down, and waits until it closes conn: a socket that is closed
// with unread data discards its unsent data. workers are the goroutines of conn, whose context must have ended.
func (s *stream) announceDeparture(conn *transport.Conn, workers *errgroup.Group) {
	inventory, _ := s.session.getInventory(false)
	defer time.AfterFunc(departureTimeout, func() { _ = conn.Close() }).Stop()
	if err := conn.WriteMessage(&trackerpb.NodeMessage{Inventory: inventory, IsDeparting: true}); err != nil {
		s.logger.Debug("departure not announced", "error", err)
		return
	}
	_ = workers.Wait()               // conn admits one reader
	_, _ = io.Copy(io.Discard, conn) // any error ends the wait too
}
