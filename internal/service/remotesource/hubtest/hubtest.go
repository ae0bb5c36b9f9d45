// Package hubtest serves a directory as a private model of a Hugging Face hub.
package hubtest

import (
	"crypto/sha1"
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"io/fs"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
)

// The model has one commit, which is also its revisions main and refs/pr/1.
const (
	Repository = "acme/speech"
	Commit     = "0123456789abcdef0123456789abcdef01234567"
	Token      = "hub-secret"

	minLFSSize = 1000
	pageSize   = 2
)

// Hub is an API server, which redirects the requests for LFS files to a content server.
type Hub struct {
	// Endpoint is the value of HF_ENDPOINT.
	Endpoint string
	// SignatureVersion is in the query of each redirect. A change expires the earlier ones.
	SignatureVersion atomic.Int64

	directory, contentEndpoint string
	entries                    []entry
}

type entry struct {
	Type string         `json:"type"`
	Path string         `json:"path"`
	OID  string         `json:"oid"`
	Size int            `json:"size"`
	LFS  map[string]any `json:"lfs,omitempty"`
}

// StartHub computes the digests of directory, so a later write corrupts a file. wrapHandler, if set, wraps both servers.
func StartHub(tb testing.TB, directory string, wrapHandler func(http.Handler) http.Handler) *Hub {
	tb.Helper()
	hub, api := &Hub{directory: directory, entries: listEntries(tb, os.DirFS(directory))}, http.NewServeMux()
	api.Handle("GET /api/models/{owner}/{name}/revision/{revision}", checkAccess(hub.serveRevision))
	api.Handle("GET /api/models/{owner}/{name}/tree/{revision}", checkAccess(hub.serveTree))
	api.Handle("GET /acme/{name}/resolve/{revision}/{path...}", checkAccess(hub.resolveFile))
	startServer := func(handler http.Handler) string {
		if wrapHandler != nil {
			handler = wrapHandler(handler)
		}
		server := httptest.NewServer(handler)
		tb.Cleanup(server.Close)
		return server.URL
	}
	// huggingface_hub recognizes a content server by its host name.
	hub.contentEndpoint = strings.Replace(startServer(http.HandlerFunc(hub.serveContent)), "127.0.0.1", "localhost", 1)
	hub.Endpoint = startServer(api)
	return hub
}

func listEntries(tb testing.TB, files fs.FS) (entries []entry) {
	tb.Helper()
	require.NoError(tb, fs.WalkDir(files, ".", func(path string, found fs.DirEntry, err error) error {
		if err != nil || found.IsDir() {
			entries = append(entries, entry{Type: "directory", Path: path, OID: Commit})
			return err
		}
		content, err := fs.ReadFile(files, path)
		file := entry{Type: "file", Path: path, Size: len(content)}
		if file.Size >= minLFSSize {
			digest := fmt.Sprintf("%x", sha256.Sum256(content))
			content = fmt.Appendf(nil, "version https://git-lfs.github.com/spec/v1\noid sha256:%s\nsize %d\n", digest, file.Size)
			file.LFS = map[string]any{"oid": digest, "size": file.Size, "pointerSize": len(content)}
		}
		file.OID = fmt.Sprintf("%x", sha1.Sum(fmt.Appendf(nil, "blob %d\x00%s", len(content), content)))
		entries = append(entries, file)
		return err
	}))
	return entries[1:]
}

func writeError(writer http.ResponseWriter, statusCode int, errorCode string) {
	writer.Header().Set("X-Error-Code", errorCode)
	writer.WriteHeader(statusCode)
}

func checkAccess(serve http.HandlerFunc) http.HandlerFunc {
	return func(writer http.ResponseWriter, request *http.Request) {
		switch {
		case request.Header.Get("Authorization") != "Bearer "+Token:
			writeError(writer, http.StatusUnauthorized, "RepoNotFound")
		case request.PathValue("name") != filepath.Base(Repository):
			writeError(writer, http.StatusNotFound, "RepoNotFound")
		case !slices.Contains([]string{Commit, "main", "refs/pr/1"}, request.PathValue("revision")):
			writeError(writer, http.StatusNotFound, "RevisionNotFound")
		default:
			serve(writer, request)
		}
	}
}

func (h *Hub) serveRevision(writer http.ResponseWriter, _ *http.Request) {
	var siblings []any
	for _, listed := range h.entries {
		if listed.Type == "file" {
			siblings = append(siblings, map[string]string{"rfilename": listed.Path})
		}
	}
	_ = json.NewEncoder(writer).Encode(map[string]any{"id": Repository, "sha": Commit, "siblings": siblings}) // The client sees a failure.
}

func (h *Hub) serveTree(writer http.ResponseWriter, request *http.Request) {
	start, _ := strconv.Atoi(request.FormValue("cursor")) // The first page has none.
	end := min(start+pageSize, len(h.entries))
	if end < len(h.entries) {
		writer.Header().Set("Link", fmt.Sprintf(`<http://%s%s?recursive=true&cursor=%d>; rel="next"`, request.Host, request.URL.EscapedPath(), end))
	}
	_ = json.NewEncoder(writer).Encode(h.entries[start:end]) // The client sees a failure.
}

func (h *Hub) formatSignature() string { return fmt.Sprint("url-secret-", h.SignatureVersion.Load()) }

func (h *Hub) resolveFile(writer http.ResponseWriter, request *http.Request) {
	writer.Header().Set("X-Repo-Commit", Commit)
	switch index := slices.IndexFunc(h.entries, func(listed entry) bool { return listed.Path == request.PathValue("path") }); {
	case index < 0:
		writeError(writer, http.StatusNotFound, "EntryNotFound")
	case h.entries[index].LFS == nil:
		writer.Header().Set("ETag", strconv.Quote(h.entries[index].OID))
		http.ServeFile(writer, request, filepath.Join(h.directory, h.entries[index].Path))
	default:
		writer.Header().Set("X-Linked-ETag", fmt.Sprintf("%q", h.entries[index].LFS["oid"]))
		writer.Header().Set("X-Linked-Size", strconv.Itoa(h.entries[index].Size))
		http.Redirect(writer, request, fmt.Sprintf("%s/content?index=%d&signature=%s", h.contentEndpoint, index, h.formatSignature()), http.StatusFound)
	}
}

// serveContent refuses a second kind of authorization, as S3 does.
func (h *Hub) serveContent(writer http.ResponseWriter, request *http.Request) {
	index, err := strconv.Atoi(request.FormValue("index"))
	if err != nil || request.FormValue("signature") != h.formatSignature() || request.Header.Get("Authorization") != "" {
		writer.WriteHeader(http.StatusForbidden)
		return
	}
	http.ServeFile(writer, request, filepath.Join(h.directory, h.entries[index].Path))
}
