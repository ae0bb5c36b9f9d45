// Package dashboard serves a read-only web page of the fleet's status. The page
// is rendered on the server, has no script, and loads only its own style sheet.
// It has no authentication, so access is controlled by the listen address.
package dashboard

import (
	"bytes"
	"embed"
	"fmt"
	"html/template"
	"net"
	"net/http"
	"net/url"
	"time"

	"rackswarm/internal/core/fleetstatus"
	"rackswarm/internal/format/record"
)

const contentSecurityPolicy = "default-src 'none'; style-src 'self'; img-src data:; base-uri 'none'; form-action 'none'; frame-ancestors 'none'"

//go:embed page.html style.css
var assets embed.FS

var pageTemplate = template.Must(template.New("page.html").Funcs(template.FuncMap{
	"formatPercentage":    fleetstatus.FormatPercentage,
	"formatRate":          fleetstatus.FormatRate,
	"formatSize":          fleetstatus.FormatSize,
	"formatTime":          fleetstatus.FormatTime,
	"formatTimeRemaining": fleetstatus.FormatTimeRemaining,
	"computeDecile":       func(fraction float64) int { return int(fraction * 10) },
}).ParseFS(assets, "page.html"))

// Source supplies the data of the page.
type Source interface {
	CheckReadiness() error
	GetStatus() *fleetstatus.Fleet
	ListRecords() []*record.Record
}

// NewHandler returns the dashboard of source.
func NewHandler(source Source) http.Handler {
	mux := http.NewServeMux()
	mux.Handle("GET /style.css", http.FileServerFS(assets))
	mux.HandleFunc("GET /{$}", func(response http.ResponseWriter, request *http.Request) {
		view := newPage(source, time.Now())
		view.IsRefreshing = request.URL.Query().Get("refresh") != "off"
		var rendered bytes.Buffer
		if err := pageTemplate.Execute(&rendered, view); err != nil {
			http.Error(response, fmt.Sprintf("render dashboard: %v", err), http.StatusInternalServerError)
			return
		}
		response.Header().Set("Content-Type", "text/html; charset=utf-8")
		response.Header().Set("Cache-Control", "no-store")
		_, _ = rendered.WriteTo(response) // fails only if the browser has disconnected
	})
	return http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
		response.Header().Set("Content-Security-Policy", contentSecurityPolicy)
		response.Header().Set("X-Content-Type-Options", "nosniff")
		if !isHostAllowed(request) {
			http.Error(response, "on a loopback address, the Host header must be localhost or an IP address", http.StatusForbidden)
			return
		}
		mux.ServeHTTP(response, request)
	})
}

// isHostAllowed prevents DNS rebinding, by which a web page could read a loopback listener.
func isHostAllowed(request *http.Request) bool {
	if local, isTCP := request.Context().Value(http.LocalAddrContextKey).(*net.TCPAddr); isTCP && !local.IP.IsLoopback() {
		return true
	}
	host := (&url.URL{Host: request.Host}).Hostname()
	return host == "localhost" || net.ParseIP(host) != nil
}
