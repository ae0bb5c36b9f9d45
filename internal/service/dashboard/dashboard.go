// Package dashboard serves read-only web pages of the fleet's status. They are
// rendered on the server, and work without a script; assets/live.js fetches the
// page again every second and applies the differences in place. They load no
// outside assets. There is no authentication, so the listen address controls access.
package dashboard

import (
	"bytes"
	"embed"
	"fmt"
	"html/template"
	"net"
	"net/http"
	"net/url"
	"strings"
	"time"

	"rackswarm/internal/core/fleetstatus"
	"rackswarm/internal/core/rolloutreport"
	"rackswarm/internal/format/record"
)

const contentSecurityPolicy = "default-src 'none'; script-src 'self'; style-src 'self'; connect-src 'self'; img-src data:; " +
	"base-uri 'none'; form-action 'self'; frame-ancestors 'none'"

var (
	//go:embed assets
	assets embed.FS
	//go:embed templates
	templateFiles embed.FS

	templates = template.Must(template.New("").Funcs(template.FuncMap{
		"formatPercentage": fleetstatus.FormatPercentage,
		"formatRate":       fleetstatus.FormatRate,
		"formatSize":       fleetstatus.FormatSize,
		"formatTime":       fleetstatus.FormatTime,
		"protectNames":     protectNames,
	}).ParseFS(templateFiles, "templates/*.html"))
)

// Source supplies the data of the pages.
type Source interface {
	CheckFreshness() error
	GetSnapshot() *fleetstatus.Snapshot
	ListRecords(channel string) []*record.Record
	ListReports(isSelected func(*rolloutreport.Report) bool) []rolloutreport.Report
}

// NewHandler returns the dashboard of source.
func NewHandler(source Source) http.Handler {
	mux := http.NewServeMux()
	for _, path := range []string{"/assets/style.css", "/assets/live.js"} {
		mux.Handle("GET "+path, http.FileServerFS(assets))
	}
	mux.Handle("GET /{$}", newPageHandler(source, buildOverviewPage))
	mux.Handle("GET /servers", newPageHandler(source, buildServersPage))
	mux.Handle("GET /rollouts", newPageHandler(source, buildRolloutsPage))
	mux.Handle("GET /report", newPageHandler(source, buildReportPage))
	return http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
		response.Header().Set("Content-Security-Policy", contentSecurityPolicy)
		response.Header().Set("X-Content-Type-Options", "nosniff")
		response.Header().Set("Cache-Control", "no-store")
		if !isHostAllowed(request) {
			http.Error(response, "on a loopback address, the Host header must be localhost or an IP address", http.StatusForbidden)
			return
		}
		mux.ServeHTTP(response, request)
	})
}

// pageBuilder completes base, and returns the name of a template with its data.
type pageBuilder func(base *page) (templateName string, data any)

func newPageHandler(source Source, buildPage pageBuilder) http.Handler {
	return http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
		base := &page{Now: time.Now(), source: source, query: request.URL.Query(), statusCode: http.StatusOK}
		var templateName string
		var data any
		if err := source.CheckFreshness(); err != nil {
			templateName, data = base.buildErrorPage(http.StatusServiceUnavailable, "Not ready", fmt.Sprintf("The %v.", err))
		} else {
			base.selectChannel(source.GetSnapshot())
			templateName, data = buildPage(base)
		}
		var rendered bytes.Buffer
		if err := templates.ExecuteTemplate(&rendered, templateName, data); err != nil {
			http.Error(response, fmt.Sprintf("render dashboard: %v", err), http.StatusInternalServerError)
			return
		}
		response.Header().Set("Content-Type", "text/html; charset=utf-8")
		response.WriteHeader(base.statusCode)
		_, _ = rendered.WriteTo(response) // fails only if the browser has disconnected
	})
}

// protectNames escapes text, and marks the words that a browser would break at a hyphen or a slash.
func protectNames(text string) template.HTML {
	words := strings.Split(template.HTMLEscapeString(text), " ")
	for index, word := range words {
		if strings.ContainsAny(word, "-/") {
			words[index] = `<span class="name">` + word + `</span>`
		}
	}
	return template.HTML(strings.Join(words, " "))
}

// isHostAllowed prevents DNS rebinding, by which a web page could read a loopback listener.
func isHostAllowed(request *http.Request) bool {
	if local, isTCP := request.Context().Value(http.LocalAddrContextKey).(*net.TCPAddr); isTCP && !local.IP.IsLoopback() {
		return true
	}
	host := (&url.URL{Host: request.Host}).Hostname()
	return host == "localhost" || net.ParseIP(host) != nil
}
