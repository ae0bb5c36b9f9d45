package e2e

import (
	"runtime"
	"testing"

	"rackswarm/internal/cli"
)

func TestMain(m *testing.M) {
	// go test caches results by the content of the test binary. Linking the product
	// into it invalidates them when the binary that Main builds would change.
	runtime.KeepAlive(cli.Main)
	Main(m)
}
