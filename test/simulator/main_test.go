package simulator

import (
	"runtime/debug"
	"testing"
)

// TestMain lets the small heaps of the simulations grow, since collecting them took a third of the time.
func TestMain(m *testing.M) {
	debug.SetGCPercent(500)
	m.Run()
}
