package transport

import (
	"context"
	"errors"
	"io"
	"maps"
	"net/http"
	"slices"
	"strings"
)

// versionPrefix precedes every ALPN name on the wire. Increase its number with any incompatible
// change between processes: those of different versions exchange nothing but a refusal.
const versionPrefix = "v7 "

// An agent of the first version stores no halt. It asks its rack peers before each switch, and takes an error for
// consent. So the refusal of that request is the protobuf message {is_claiming_lane: true, has_hook_failed: true}.
const (
	firstVersionReloadPath    = "/v1/reload"
	firstVersionReloadRefusal = "\x08\x01\x10\x01"
)

// ErrOtherVersion means that the two ends of a connection have different protocol versions.
var ErrOtherVersion = errors.New("it runs another version of rackswarm; upgrade every tracker, origin, agent and command to one version")

// HandleOtherVersion registers handler for the clients of protocol that lack versionPrefix. It may only explain the refusal.
func (s *Server) HandleOtherVersion(protocol string, handler StreamHandler) {
	s.refusalHandlers[protocol] = handler
}

// listOfferedProtocols returns the ALPN names of a ClientHello for protocol. A server that selects
// the second has this version and lacks protocol, and one that selects the third has another version.
func listOfferedProtocols(protocol string) []string {
	return slices.Compact([]string{versionPrefix + protocol, versionPrefix + httpProtocol, httpProtocol})
}

// listServedProtocols returns the ALPN names of s, in the order of preference.
func (s *Server) listServedProtocols() (names []string) {
	for _, protocol := range slices.Sorted(maps.Keys(s.handlers)) {
		if protocol != httpProtocol {
			names = append(names, versionPrefix+protocol)
		}
	}
	return slices.Concat(names, []string{versionPrefix + httpProtocol}, slices.Sorted(maps.Keys(s.refusalHandlers)), []string{httpProtocol})
}

// cutVersion returns an ALPN name without versionPrefix, and whether it had that prefix.
func cutVersion(name string) (protocol string, isSameVersion bool) {
	return strings.CutPrefix(name, versionPrefix)
}

func (s *Server) refuseOtherVersion(ctx context.Context, conn *Conn) {
	s.warnings.Do(func() {
		s.logger.Warn("client refused", "remote_address", conn.RemoteAddr().String(), "error", ErrOtherVersion)
	})
	if handler := s.refusalHandlers[conn.protocol]; handler != nil {
		handler(ctx, conn)
		return
	}
	serveHTTP(ctx, conn, http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if request.URL.Path == firstVersionReloadPath {
			_, _ = io.WriteString(writer, firstVersionReloadRefusal) // The client repeats its request.
			return
		}
		http.Error(writer, ErrOtherVersion.Error(), http.StatusUpgradeRequired)
	}), s.logger)
}
