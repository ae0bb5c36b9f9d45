package e2e

import (
	"strings"
	"testing"
)

func TestZeroReserveLetsAReleaseFillTheDisk(t *testing.T) {
	t.Parallel()
	const diskSize = 40 << 20
	fleet := StartFleet(t, 1, "--reserve-space", "0")
	restartOnSmallDisk(t, fleet.Agents[0], diskSize)
	source := WriteFiles(t, map[string][]byte{"model.bin": GenerateBytes(1, diskSize*96/100)})
	fleet.MustRun("publish", source, "--name", "v1", "--wait", "--timeout", "60s")
	fleet.RequireActive(source)
}

func TestReserveOfAPercentageRefusesAReleaseThatWouldUseIt(t *testing.T) {
	t.Parallel()
	fleet := StartFleet(t, 1, "--reserve-space", "50%")
	restartOnSmallDisk(t, fleet.Agents[0], 3*largeSize/2)
	fleet.MustRun("publish", WriteRelease(t, 1, largeSize), "--name", "v1", "--copies", "1")
	fleet.WaitUntilServers("reports the reserve", func(server ServerStatus) bool { return strings.Contains(server.Reason, "a reserve of 3.1 MB") })
}
