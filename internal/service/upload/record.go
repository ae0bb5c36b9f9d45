package upload

import (
	"context"
	"fmt"
)

// addRecord returns once the origin's ledger includes envelope. The record must arrive from a
// tracker or a node, since the client's signature does not prove that the trackers have committed it.
func (s *session) addRecord(ctx context.Context, envelope []byte) error {
	ctx, cancel := context.WithTimeout(ctx, silenceTimeout)
	defer cancel()
	err := s.server.config.Ledger.WaitForRecord(ctx, envelope)
	if err != nil && ctx.Err() != nil {
		return transientError{fmt.Errorf("the origin has not received the publication's record from a tracker within %s", silenceTimeout)}
	}
	return err
}
