package monitoring

import (
	"net"
	"net/http"
	"slices"
	"sync"
)

const maxConnectionCount = 256

// connectionLimiter bounds the connections of an HTTP server by closing old
// ones. Refusing new ones would let idle clients block a health check.
type connectionLimiter struct {
	mutex sync.Mutex
	// Each list is in the order of the last change of state. Only active connections have a request.
	idle, active []net.Conn
}

// updateState is an http.Server.ConnState callback.
func (l *connectionLimiter) updateState(conn net.Conn, state http.ConnState) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	isConn := func(other net.Conn) bool { return other == conn }
	l.idle, l.active = slices.DeleteFunc(l.idle, isConn), slices.DeleteFunc(l.active, isConn)
	if state == http.StateClosed || state == http.StateHijacked {
		return
	}
	if len(l.idle)+len(l.active) >= maxConnectionCount {
		// Evicting from the longer list gives a new connection time to send its request.
		longer := &l.idle
		if len(l.active) > len(l.idle) {
			longer = &l.active
		}
		(*longer)[0].Close()
		*longer = slices.Delete(*longer, 0, 1)
	}
	if state == http.StateActive {
		l.active = append(l.active, conn)
	} else {
		l.idle = append(l.idle, conn)
	}
}
