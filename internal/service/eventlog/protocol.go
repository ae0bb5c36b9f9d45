package eventlog

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"slices"
	"strconv"

	"rackswarm/internal/core/consensus"
	"rackswarm/internal/core/events"
	"rackswarm/internal/service/transport"
)

const (
	// Path returns a Page to a GET request with viewer or operator credentials.
	Path = "/v5/tracker/events"
	// A Page ends with the entry that exceeds targetPageSize bytes. A reader refuses one above maxPageSize.
	targetPageSize = 256 << 10
	maxPageSize    = 16 << 20
)

// Cursor is an index in the log of one group. The zero value, and one of another group, selects the start.
type Cursor struct {
	LogID string `json:"log_id"`
	Index int    `json:"index"`
}

// Page holds consecutive events.
type Page struct {
	Events  []*events.Event `json:"events"`
	Next    Cursor          `json:"next"`
	HasMore bool            `json:"has_more"`
}

// ServeHTTP serves Path.
func (s *Service) ServeHTTP(response http.ResponseWriter, request *http.Request) {
	query, page := request.URL.Query(), Page{}
	index, _ := strconv.Atoi(query.Get("index")) // An invalid one selects the start.
	s.group.ReadState(func(state *consensus.State) {
		if page.Next.LogID = strconv.FormatUint(state.Head.GetState().Trackers.ID, 16); page.Next.LogID != query.Get("log_id") {
			index = 0
		}
		page.Events, page.Next.Index, page.HasMore = state.Events.ListEvents(index, targetPageSize)
	})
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
	page.Events = slices.DeleteFunc(page.Events, func(event *events.Event) bool { return event == nil })
	return page, nil
}
