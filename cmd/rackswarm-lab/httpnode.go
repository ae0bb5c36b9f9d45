package main

import (
	"context"

	"rackswarm/test/lab/peers"
)

// httpNodeCommand is the process of a node under the http distributor.
type httpNodeCommand struct {
	DataDirectory    string `arg:""`
	AnnouncementPath string `arg:""`
	ServerAddress    string `arg:""`
	Serve            string `help:"Serve the releases in this directory instead of downloading them."`
}

func (c *httpNodeCommand) Run(ctx context.Context) error {
	node := peers.HTTPNode{DataDirectory: c.DataDirectory, AnnouncementPath: c.AnnouncementPath, ServerAddress: c.ServerAddress}
	if c.Serve != "" {
		return node.ServeFiles(ctx, c.Serve)
	}
	return node.FollowAnnouncements(ctx)
}
