package trackergroup

import (
	lru "github.com/hashicorp/golang-lru/v2"

	"rackswarm/internal/format/credentials"
	"rackswarm/internal/format/record"
)

// cachedRecordCount covers the records that one Raft log has yet to apply.
const cachedRecordCount = 16

// recordCache saves the signature checks of an entry that the replica decodes several times.
type recordCache struct {
	trusted *credentials.Credentials
	records *lru.Cache[string, *record.Record] // by envelope
}

func newRecordCache(trusted *credentials.Credentials) *recordCache {
	records, _ := lru.New[string, *record.Record](cachedRecordCount) // fails only for a size below 1
	return &recordCache{trusted: trusted, records: records}
}

func (c *recordCache) verifyRecord(envelope []byte) (*record.Record, error) {
	if cached, isCached := c.records.Get(string(envelope)); isCached {
		return cached, nil
	}
	verified, err := record.Verify(c.trusted, envelope)
	if err == nil {
		c.records.Add(string(envelope), verified)
	}
	return verified, err
}
