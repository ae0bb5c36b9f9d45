package tracker

import (
	"cmp"
	"encoding/hex"
	"errors"
	"net/http"
	"time"

	"github.com/klauspost/compress/zstd"

	"rackswarm/internal/format/record"
	"rackswarm/internal/format/trackerpb"
	"rackswarm/internal/service/transport"
)

// statusWriteTimeout ends the status stream of a client that has stopped reading.
const statusWriteTimeout = 30 * time.Second

// serveStatusStream sends snapshots in one Zstandard frame, so that each costs
// little more than its differences from the previous one.
func (t *Tracker) serveStatusStream(response http.ResponseWriter, request *http.Request) {
	compressor, err := zstd.NewWriter(response, zstd.WithEncoderLevel(zstd.SpeedFastest),
		zstd.WithLowerEncoderMem(true), zstd.WithWindowSize(trackerpb.StatusWindowSize), zstd.WithEncoderConcurrency(1))
	if err != nil {
		transport.WriteError(response, err)
		return
	}
	probeNumber := uint64(noProbe)
	if request.URL.Query().Has(trackerpb.ConfirmParameter) {
		probeNumber = t.probeNodes()
	}
	controller := http.NewResponseController(response)
	baseDigest, _ := hex.DecodeString(request.URL.Query().Get(trackerpb.BaseParameter)) // An invalid one matches no record.
	base := t.ledger.FindByDigest(baseDigest)
	var sent *record.Record
	var encoder statusEncoder
	err = t.repeatOnChange(request.Context(), func() error {
		if err := controller.SetWriteDeadline(time.Now().Add(statusWriteTimeout)); err != nil {
			return err
		}
		newest := t.ledger.GetNewest()
		snapshot := t.buildSnapshot(newest, probeNumber)
		filterHookOutput(snapshot, transport.GetPeer(request.Context()).IsOperator())
		if newest == sent {
			snapshot.Envelope = nil
		} else {
			snapshot.Envelope = newest.EncodePatch(cmp.Or(sent, base))
		}
		sent = newest
		return errors.Join(encoder.writeSnapshot(compressor, snapshot), compressor.Flush(), controller.Flush())
	})
	t.logger.Debug("status stream ended", "error", err)
}

// probeNodes asks every node for a report, and returns the number that such a
// report carries. A report with that number was made after this call, whatever
// the clocks say and however long a message was in transit.
func (t *Tracker) probeNodes() uint64 {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.observation.probeNumber++
	t.reconcileRequests.Notify()
	return t.observation.probeNumber
}
