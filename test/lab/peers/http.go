package peers

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net"
	"net/http"
	"net/url"
	"os"
	"path/filepath"
	"time"

	"github.com/cenkalti/backoff/v5"
	"github.com/google/renameio/v2"

	"rackswarm/test/lab/history"
)

const (
	pollInterval = 50 * time.Millisecond
	// requestTimeout is generous, because hundreds of connections share one congested link.
	requestTimeout = 10 * time.Minute
)

// Announcement is the content of the announcement file of HTTP nodes.
type Announcement struct {
	Release string                 `json:"release"`
	Modes   map[string]fs.FileMode `json:"modes"` // by path
}

// HTTPNode is a file server, or a client that downloads every release from it,
// one file after another, without encryption or verification.
type HTTPNode struct {
	DataDirectory    string
	AnnouncementPath string
	ServerAddress    string
}

// ServeFiles serves the releases below directory with sendfile, until ctx ends.
func (n HTTPNode) ServeFiles(ctx context.Context, directory string) error {
	listener, err := new(net.ListenConfig).Listen(ctx, "tcp", n.ServerAddress)
	if err != nil {
		return err
	}
	server := &http.Server{Handler: http.FileServer(http.Dir(directory)), ReadHeaderTimeout: requestTimeout}
	defer context.AfterFunc(ctx, func() { _ = server.Close() })() // Serve returns the outcome.
	if err := n.reportReady(); err != nil {
		return errors.Join(err, listener.Close())
	}
	return server.Serve(listener)
}

func (n HTTPNode) reportReady() error {
	return os.WriteFile(filepath.Join(n.DataDirectory, ReadyFile), nil, 0o600)
}

// FollowAnnouncements downloads and activates each announced release, until ctx ends.
func (n HTTPNode) FollowAnnouncements(ctx context.Context) error {
	if err := n.reportReady(); err != nil {
		return err
	}
	ticker := time.NewTicker(pollInterval)
	defer ticker.Stop()
	for activeRelease := ""; ; {
		select {
		case <-ctx.Done():
			return context.Cause(ctx)
		case <-ticker.C:
		}
		encoded, err := os.ReadFile(n.AnnouncementPath)
		if errors.Is(err, fs.ErrNotExist) {
			continue
		}
		var announcement Announcement
		if err == nil {
			err = json.Unmarshal(encoded, &announcement)
		}
		if err == nil && announcement.Release != activeRelease {
			activeRelease, err = announcement.Release, n.installRelease(ctx, announcement)
		}
		if err != nil {
			return err
		}
	}
}

func (n HTTPNode) installRelease(ctx context.Context, announcement Announcement) error {
	for path, mode := range announcement.Modes {
		_, err := backoff.Retry(ctx, func() (struct{}, error) {
			return struct{}{}, n.downloadFile(ctx, filepath.Join(announcement.Release, path), mode)
		}, backoff.WithBackOff(backoff.NewConstantBackOff(time.Second)), backoff.WithMaxElapsedTime(0))
		if err != nil {
			return fmt.Errorf("download %q: %w", path, err)
		}
	}
	return renameio.Symlink(announcement.Release, filepath.Join(n.DataDirectory, history.CurrentLink))
}

// downloadFile appends the missing part of a file, so a broken connection loses nothing.
func (n HTTPNode) downloadFile(ctx context.Context, path string, mode fs.FileMode) (err error) {
	destination := filepath.Join(n.DataDirectory, path)
	if err := os.MkdirAll(filepath.Dir(destination), 0o750); err != nil {
		return backoff.Permanent(err)
	}
	file, err := os.OpenFile(destination, os.O_WRONLY|os.O_CREATE, mode|0o600)
	if err != nil {
		return backoff.Permanent(err)
	}
	defer func() { err = errors.Join(err, file.Close()) }()
	offset, err := file.Seek(0, io.SeekEnd)
	if err != nil {
		return backoff.Permanent(err)
	}

	source := url.URL{Scheme: "http", Host: n.ServerAddress, Path: path}
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, source.String(), nil)
	if err != nil {
		return backoff.Permanent(err)
	}
	request.Header.Set("Range", fmt.Sprintf("bytes=%d-", offset))
	response, err := httpClient.Do(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	switch response.StatusCode {
	case http.StatusRequestedRangeNotSatisfiable, http.StatusOK: // The file is complete, or empty.
		return nil
	case http.StatusPartialContent:
		_, err = io.Copy(file, response.Body)
		return err
	default:
		return backoff.Permanent(fmt.Errorf("unexpected status %s", response.Status))
	}
}

// httpClient ignores the proxy variables, which the default transport follows.
var httpClient = &http.Client{Transport: &http.Transport{}}
