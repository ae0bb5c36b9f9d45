package eventlog

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"strconv"

	"rackswarm/internal/core/events"
	"rackswarm/internal/service/transport"
)

const (
	// Path returns a Page to a GET request with viewer, operator or node credentials.
	Path = "/v5/tracker/events"
	// A Page ends with the entry that exceeds targetPageSize bytes. A reader refuses one above maxPageSize.
	targetPageSize = 256 << 10
	maxPageSize    = 16 << 20
)

// Cursor is an index in the log of one tracker process. The zero value, and one of another process, selects the start.
type Cursor struct {
	LogID string `json:"log_id"`
	Index int    `json:"index"`
}

// Page holds consecutive entries of one tracker's log.
type Page struct {
	Entries []entry `json:"entries"`
	Next    Cursor  `json:"next"`
	HasMore bool    `json:"has_more"`
	// FleetName is empty if the tracker has no fleet yet, or is of an earlier version.
	FleetName string `json:"fleet_name,omitempty"`
	// HasWebhook is set if the tracker has a webhook, unless it is no member, cannot copy new events, or its deliveries have failed for takeoverTimeout.
	HasWebhook bool `json:"has_webhook"`
	// SavedCheckpoint is the RecordedAt, in Unix microseconds, of the newest event of a rollout that the tracker has saved, or has failed to save.
	SavedCheckpoint int64 `json:"saved_checkpoint,omitempty"`
}

// ListEvents returns the events of p.
func (p Page) ListEvents() (listed []*events.Event) {
	for _, read := range p.Entries {
		if read.Event != nil {
			listed = append(listed, read.Event)
		}
	}
	return listed
}

func (l *Log) readPage(cursor Cursor) Page {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	start := 0
	if cursor.LogID == l.id {
		start = min(max(cursor.Index, l.firstIndex)-l.firstIndex, len(l.entries))
	}
	end := start
	for sizeBytes := 0; end < len(l.entries) && sizeBytes < targetPageSize; end++ {
		sizeBytes += l.entries[end].sizeBytes
	}
	return Page{Entries: l.entries[start:end], Next: Cursor{LogID: l.id, Index: l.firstIndex + end}, HasMore: end < len(l.entries), SavedCheckpoint: l.savedCheckpoint}
}

// ServeHTTP serves Path.
func (s *Service) ServeHTTP(response http.ResponseWriter, request *http.Request) {
	query := request.URL.Query()
	index, _ := strconv.Atoi(query.Get("index")) // An invalid one selects the start.
	page := s.log.readPage(Cursor{LogID: query.Get("log_id"), Index: index})
	page.FleetName, page.HasWebhook = s.config.Ledger.GetFleetName(), s.canDeliver()
	response.Header().Set("Content-Type", "application/json")
	_ = json.NewEncoder(response).Encode(page) // The client detects a truncated response.
}

// FetchPage returns the entries from cursor on of the tracker at address.
func FetchPage(ctx context.Context, dialer *transport.Dialer, address string, cursor Cursor) (page Page, err error) {
	body, err := dialer.OpenResponse(ctx, address, Path+"?"+url.Values{"log_id": {cursor.LogID}, "index": {strconv.Itoa(cursor.Index)}}.Encode())
	if err != nil {
		return page, err
	}
	defer body.Close()
	encoded, err := io.ReadAll(io.LimitReader(body, maxPageSize))
	if err == nil {
		err = json.Unmarshal(encoded, &page)
	}
	if err != nil {
		return page, fmt.Errorf("read events: %w", err)
	}
	return page, nil
}
