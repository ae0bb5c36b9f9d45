package main

import (
	"context"
	"log/slog"
	"os"

	"rackswarm/internal/format/topology"
	"rackswarm/test/lab/mockpeer"
)

// mockPeerCommand is the process that the step start-mock-peer starts in a node's namespace.
type mockPeerCommand struct {
	Mode        mockpeer.Mode `arg:""`
	Tracker     []string      `required:""`
	Listen      string        `required:""`
	NodeName    string        `required:""`
	Site        string        `required:""`
	Rack        string
	Credentials string `required:""`
	DataDir     string `required:""`
}

func (c *mockPeerCommand) Run(ctx context.Context) error {
	return mockpeer.Run(ctx, mockpeer.Config{
		Mode: c.Mode, Trackers: c.Tracker,
		Self:                 topology.Member{Location: topology.Location{Site: c.Site, Rack: c.Rack}, Name: c.NodeName, Address: c.Listen},
		CredentialsDirectory: c.Credentials, DataDirectory: c.DataDir,
		Logger: slog.New(slog.NewTextHandler(os.Stderr, nil)),
	})
}
