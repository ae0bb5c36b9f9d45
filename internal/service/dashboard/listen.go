package dashboard

import (
	"context"
	"log/slog"
	"net"
	"os"
	"path/filepath"
	"strconv"

	"rackswarm/internal/support/durable"
)

const (
	// AutomaticAddress makes Listen choose a loopback port that survives restarts.
	AutomaticAddress = "auto"

	// The standard ports of a tracker and of its dashboard.
	standardTrackerPort = 7070
	standardPort        = "7090"

	portFileName = "dashboard-port"
)

// Listen opens the listener of the dashboard of the tracker at trackerAddress.
// For AutomaticAddress it takes a loopback port: the standard one if the tracker
// has its standard port, and else a free one, so that trackers can share a host.
// It keeps a free port in stateDirectory, and takes the same one at the next start.
func Listen(ctx context.Context, address string, trackerAddress net.Addr, stateDirectory string, logger *slog.Logger) (net.Listener, error) {
	var config net.ListenConfig
	if address != AutomaticAddress {
		return config.Listen(ctx, "tcp", address)
	}
	path := filepath.Join(stateDirectory, portFileName)
	var ports []string
	if tracker, isTCP := trackerAddress.(*net.TCPAddr); isTCP && tracker.Port == standardTrackerPort {
		ports = append(ports, standardPort)
	}
	saved, err := os.ReadFile(path)
	if err == nil {
		ports = append(ports, string(saved))
	}
	var listener net.Listener
	for _, port := range append(ports, "0") {
		if listener, err = config.Listen(ctx, "tcp", net.JoinHostPort("127.0.0.1", port)); err == nil {
			break
		}
	}
	if err != nil {
		return nil, err
	}
	if port := strconv.Itoa(listener.Addr().(*net.TCPAddr).Port); port != string(saved) && port != standardPort {
		if err := durable.WriteFile(path, []byte(port), 0o600); err != nil {
			logger.Warn("dashboard port not saved; it may change at the next start", "error", err)
		}
	}
	return listener, nil
}
