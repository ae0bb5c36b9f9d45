package exchange

import "errors"

// These stand in for internal/codec until it lands.

func encodePending(_, _ []byte) ([]byte, bool) { return nil, false }

func decodePending(_, _ []byte) error { return errors.ErrUnsupported }
