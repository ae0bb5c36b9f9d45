package tracker

import (
	"rackswarm/internal/format/record"
	"rackswarm/internal/format/trackerpb"
)

// envelopeCache holds the encodings of one record, by the position of the record that their receiver has.
type envelopeCache struct {
	position   record.Position
	patches    map[record.Position][]byte
	compressed []byte // for a receiver without one
}

// addRecord adds newest to a message for the node of current, as a patch if possible. It requires t.mutex.
func (t *Tracker) addRecord(message *trackerpb.TrackerMessage, current *session, newest *record.Record) (err error) {
	cache, sent, basePosition := &t.compression, current.sentRecord, current.sentRecord.GetState().Position
	if cache.patches == nil || cache.position != newest.State.Position {
		*cache = envelopeCache{position: newest.State.Position, patches: map[record.Position][]byte{}}
	}
	if sent == nil && t.ledger.FindEntry(current.storedPosition) != nil {
		basePosition = current.storedPosition
	}
	if basePosition == (record.Position{}) {
		if cache.compressed == nil {
			cache.compressed, err = trackerpb.CompressEnvelope(newest.Envelope)
		}
		message.CompressedEnvelope = cache.compressed
		return err
	}
	if cache.patches[basePosition] == nil {
		if sent == nil {
			sent = t.ledger.FindRecord(basePosition)
		}
		cache.patches[basePosition] = newest.EncodePatch(sent)
	}
	message.RecordPatch = cache.patches[basePosition]
	return nil
}
