package remotesource

import (
	"context"
	"sync"
	"sync/atomic"
)

const (
	// maxCachedBlobSize bounds the download that replaces the read of one header, and so delays the first piece.
	maxCachedBlobSize = 1 << 20
	// maxCacheSize bounds the memory for all cached blobs of a source.
	maxCacheSize = 256 << 20
)

// blobCache lets one request serve the header and the content of a small blob. Callers verify its digest as that of any other.
type blobCache struct {
	reserveOnce sync.Once
	isReserved  bool
	content     atomic.Pointer[[]byte]
}

// readRange is a rangeReader. It keeps a small blob whole, unless earlier blobs have filled maxCacheSize.
func (b *blob) readRange(ctx context.Context, offset int64, data []byte) error {
	b.cache.reserveOnce.Do(func() {
		b.cache.isReserved = b.size <= maxCachedBlobSize && b.client.smallBlobBytes.Add(b.size) <= maxCacheSize
	})
	if !b.cache.isReserved || offset+int64(len(data)) > b.size {
		return b.fetchRange(ctx, offset, data)
	}
	if b.cache.content.Load() == nil {
		content := make([]byte, b.size)
		if err := b.fetchRange(ctx, 0, content); err != nil {
			return err
		}
		b.cache.content.CompareAndSwap(nil, &content)
	}
	copy(data, (*b.cache.content.Load())[offset:])
	return nil
}
