package e2e

import (
	"encoding/json"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"rackswarm/internal/core/rolloutreport"
)

// BenchmarkMixedRack measures a rollout of 32 MB for each of 8 servers, through a capped uplink. Run it with -benchtime 1x.
func BenchmarkMixedRack(b *testing.B) {
	const serverCount, sizeBytes = 8, 32_000_000
	for _, shape := range []struct{ variantCount, commonPercent int }{{1, 1}, {2, 1}, {4, 1}, {2, 50}, {4, 50}, {4, 90}} {
		b.Run(fmt.Sprintf("%d-variants-%d-percent-common", shape.variantCount, shape.commonPercent), func(b *testing.B) {
			fleet, commonBytes := StartFleet(b, 0), sizeBytes/100*shape.commonPercent
			for index := range serverCount {
				fleet.StartAgent("ams", "r1", "--label", fmt.Sprintf("gpu=%d", index%shape.variantCount))
			}
			files, args := map[string][]byte{"common": GenerateBytes(100, commonBytes)}, []string{"publish", "--name", "v1", "--wait"}
			for index := range shape.variantCount {
				files[fmt.Sprintf("%d/engine", index)], args = GenerateBytes(byte(index), sizeBytes-commonBytes), append(args, fmt.Sprintf("--variant=gpu=%d:%[1]d", index))
			}
			fleet.WaitUntilRegistered()
			fleet.MustRun("limit", "--rack-ingress", "200Mbit")
			args, startTime := append(args, WriteFiles(b, files)), time.Now()
			fleet.MustRun(args...)
			b.ReportMetric(time.Since(startTime).Seconds(), "rollout-s")

			for index, agent := range fleet.Agents {
				expected := WriteFiles(b, map[string][]byte{"common": files["common"], "engine": files[fmt.Sprintf("%d/engine", index%shape.variantCount)]})
				agent.RequireActive(expected)
			}
			var report rolloutreport.Report
			WaitUntil(b, "the report is complete", func() bool {
				require.NoError(b, json.Unmarshal([]byte(fleet.MustRun("report", "v1", "--json").Stdout), &report))
				return report.State == rolloutreport.StateCompleted
			})
			var uplinkBytes int64
			for _, link := range report.Links {
				uplinkBytes = max(uplinkBytes, link.Bytes)
			}
			b.ReportMetric(float64(uplinkBytes)/1e6, "uplink-MB")
			b.ReportMetric(float64(uplinkBytes)/float64(commonBytes+shape.variantCount*(sizeBytes-commonBytes)), "uplink/distinct")
		})
	}
}
