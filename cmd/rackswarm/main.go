// Command rackswarm distributes signed releases to a fleet of servers.
package main

import (
	"os"

	"rackswarm/internal/command/cli"
)

func main() {
	os.Exit(cli.Main())
}
