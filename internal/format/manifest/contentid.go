package manifest

import "encoding/binary"

// GetContentID returns the number under which nodes exchange and count the
// pieces of the release whose manifest has digest d. Its lowest two bits are 0,
// and other values of them number the release's metadata.
func (d Digest) GetContentID() uint64 { return binary.BigEndian.Uint64(d[:]) &^ 3 }
