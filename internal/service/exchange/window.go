package exchange

import (
	"time"

	"rackswarm/internal/core/flowcontrol"
)

// clampRefreshInterval is how often an unchanged clamp is set again, in case autotuning has replaced it.
const clampRefreshInterval = 50 * time.Millisecond

// windowUpdater applies a downloader's receive window to its socket. Only the connection's reader uses it.
type windowUpdater struct {
	conn          *connection
	segmentBytes  int
	updatedAt     time.Time
	receivedBytes int // since updatedAt
	clampBytes    int
	clampedAt     time.Time
}

// updateWindow accounts for byteCount bytes of a fetch that has a queue budget. Once per
// UpdateInterval it clamps the window and probes the path. The caller does not hold Exchange.mutex.
func (d *downloader) updateWindow(byteCount int) {
	updater, now := &d.updater, time.Now()
	if updater.receivedBytes += byteCount; now.Sub(updater.updatedAt) < flowcontrol.UpdateInterval {
		return
	}
	e, prober := d.exchange, &d.path.prober
	e.sendProbeIfDue(prober)
	e.mutex.Lock()
	d.path.receivedBytes += int64(updater.receivedBytes)
	sizeBytes := flowcontrol.MaxWindowBytes
	if prober.failedAt.IsZero() {
		sizeBytes = d.window.AddSample(flowcontrol.Sample{
			Time: now, ReceivedBytes: updater.receivedBytes, BudgetBytes: d.budgetBytes, SegmentBytes: updater.segmentBytes, Delay: prober.GetDelay(),
		})
	}
	e.mutex.Unlock()
	updater.updatedAt, updater.receivedBytes = time.Now(), 0
	if sizeBytes != updater.clampBytes || now.Sub(updater.clampedAt) >= clampRefreshInterval {
		updater.clampBytes, updater.clampedAt = sizeBytes, now
		_ = updater.conn.SetWindowClamp(sizeBytes) // It fails only on a closed socket.
	}
}
