package cli

import (
	"fmt"
	"io"
	"log/slog"
	"net"
	"strconv"
	"strings"

	"rackswarm/internal/format/credentials"
)

// logFlags apply to every command.
type logFlags struct {
	LogLevel  slog.Level `default:"info" help:"Lowest level to log: debug, info, warn or error." placeholder:"LEVEL"`
	LogFormat string     `default:"text" enum:"text,json" help:"Log format: text or json."`
}

func (f logFlags) newLogHandler(stderr io.Writer) slog.Handler {
	options := &slog.HandlerOptions{Level: f.LogLevel}
	if f.LogFormat == "json" {
		return slog.NewJSONHandler(stderr, options)
	}
	return slog.NewTextHandler(stderr, options)
}

// credentialsFlags are embedded by commands that read a credentials directory.
type credentialsFlags struct {
	Credentials string `help:"Credentials directory written by init: DIR/operator for operator commands, DIR/node for nodes." placeholder:"DIR" required:""`
}

// loadNodeCredentials refuses the credentials of every other role.
func (f credentialsFlags) loadNodeCredentials() (*credentials.Credentials, error) {
	loaded, err := credentials.Load(f.Credentials)
	if err != nil {
		return nil, err
	}
	if err := loaded.GetIdentity().CheckNodeRole(); err != nil {
		return nil, fmt.Errorf("--credentials %s: %w", f.Credentials, err)
	}
	return loaded, nil
}

// dataDirectoryFlags are embedded by commands that use the data directory of a node.
type dataDirectoryFlags struct {
	DataDir string `help:"Data directory of the node." placeholder:"DIR" required:"" single:""`
}

// trackerFlags are embedded by commands that contact the trackers.
type trackerFlags struct {
	Tracker addressList `help:"Tracker address. Repeatable: list every tracker of the fleet." placeholder:"HOST:PORT" required:""`
}

// addressList is a repeatable flag of HOST:PORT values.
type addressList []string

// Validate is called by kong after it has applied the flag. It removes the spaces around each address.
func (l addressList) Validate() error {
	for index := range l {
		l[index] = strings.TrimSpace(l[index])
		if err := checkAddress(l[index]); err != nil {
			return err
		}
	}
	return nil
}

func checkAddress(address string) error {
	_, port, err := net.SplitHostPort(address)
	if err == nil {
		_, err = strconv.ParseUint(port, 10, 16)
	}
	if err != nil {
		return fmt.Errorf("address %q: expected HOST:PORT", address)
	}
	return nil
}

// operatorFlags are embedded by commands that act on the fleet with operator credentials.
type operatorFlags struct {
	credentialsFlags
	trackerFlags
	jsonFlags
}

func checkRange(flag string, value, lowest, highest int) error {
	if value < lowest || value > highest {
		return fmt.Errorf("%s %d: expected %d to %d", flag, value, lowest, highest)
	}
	return nil
}

// metricsFlags are embedded by commands that run a node.
type metricsFlags struct {
	MetricsListen string `help:"Serve /metrics, /healthz, /readyz and, to loopback clients, /debug/pprof/ at this address, over plain HTTP." placeholder:"HOST:PORT"`
}
