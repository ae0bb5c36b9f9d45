package remotesource

import (
	"context"
	"crypto"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net/http"
	"net/url"
	"path"
	"time"

	"rackswarm/internal/format/chunking"
)

// openDownload returns the one file at the URL source, under the last element of its path.
func openDownload(ctx context.Context, source, hexDigest string) (*snapshot, error) {
	target, err := parseHTTPURL(source)
	if err != nil {
		return nil, fmt.Errorf("parse the source: %w", err)
	}
	digest, err := chunking.ParseObjectDigest(crypto.SHA256, hexDigest)
	if err != nil {
		return nil, fmt.Errorf("--sha256: %w", err)
	}
	files, client := newSnapshot(target.Scheme+"://"+target.Host+target.EscapedPath()), newHTTPClient(target)
	_, name := path.Split(target.Path)
	if name == "" {
		return nil, fmt.Errorf("source %q names no file, expected a URL such as https://HOST/model.gguf", files)
	}
	files.strippedDirectory = path.Dir(target.Path)
	file, err := callDuringOutage(ctx, func() (snapshotFile, error) { return probeDownload(ctx, client, target) })
	if err == nil {
		err = files.addFile(chunking.Object{Key: name, Size: file.Size, Digest: digest}, file.readRange)
	}
	if err != nil {
		return nil, fmt.Errorf("open source %q: %w", files, err)
	}
	return files, nil
}

// probeDownload returns the size and the reader of target. It sends no HEAD, since a presigned URL is valid for one method.
func probeDownload(ctx context.Context, client *httpClient, target *url.URL) (file snapshotFile, _ error) {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	response, err := client.sendGet(ctx, target, "bytes=0-0")
	if err != nil {
		return file, err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusPartialContent {
		timeout := time.AfterFunc(headerTimeout, func() { cancel(fmt.Errorf("no data within %s", headerTimeout)) })
		defer timeout.Stop()
		return copyToTemporaryFile(timeoutReader{response.Body, timeout})
	}
	contentRange := response.Header.Get("Content-Range")
	if _, err := fmt.Sscanf(contentRange, "bytes 0-0/%d", &file.Size); err != nil {
		return file, fmt.Errorf("the server answered with Content-Range %q, expected the first byte and a size", contentRange)
	}
	file.readRange = (&blob{client: client, url: target, size: file.Size}).readRange
	return file, nil
}

// copyToTemporaryFile stores the response of a server that ignores Range.
func copyToTemporaryFile(body io.Reader) (snapshotFile, error) {
	file, readRange, err := createTemporaryFile()
	if err != nil {
		return snapshotFile{}, err
	}
	size, err := io.Copy(file, body)
	if err == nil {
		return snapshotFile{chunking.Object{Size: size}, readRange}, nil
	}
	file.Close()
	if _, isLocal := errors.AsType[*fs.PathError](err); !isLocal {
		err = &temporaryError{cause: err}
	}
	return snapshotFile{}, fmt.Errorf("copy it to TMPDIR, since the server ignores the Range header: %w", err)
}

// timeoutReader restarts timeout with headerTimeout before each read of body.
type timeoutReader struct {
	body    io.Reader
	timeout *time.Timer
}

func (r timeoutReader) Read(data []byte) (int, error) {
	r.timeout.Reset(headerTimeout)
	defer r.timeout.Stop()
	return r.body.Read(data)
}
