package upload

import (
	"context"
	"fmt"
	"time"
)

// storeCheckInterval is how often addRecord checks that the ledger can be written.
const storeCheckInterval = 500 * time.Millisecond

// addRecord returns once the origin's ledger includes envelope. The record must arrive from a
// tracker or a node, since the client's signature does not prove that the trackers have committed it.
func (s *session) addRecord(ctx context.Context, envelope []byte) error {
	for startTime := time.Now(); ; {
		waitCtx, cancel := context.WithTimeout(ctx, storeCheckInterval)
		err := s.server.config.Ledger.WaitForRecord(waitCtx, envelope)
		isAbsent := err != nil && waitCtx.Err() != nil
		cancel()
		switch storeErr := s.server.config.Ledger.GetStoreError(); {
		case !isAbsent:
			return err
		case storeErr != nil:
			return transientError{fmt.Errorf("the origin cannot store the publication's record on its disk: %w", storeErr)}
		case ctx.Err() != nil || time.Since(startTime) >= silenceTimeout:
			return transientError{fmt.Errorf("the origin has not received the publication's record from a tracker within %s", silenceTimeout)}
		}
	}
}
