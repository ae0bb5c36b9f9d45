package remotesource

import (
	"context"
	"crypto"
	"fmt"
	"net/http"
	"path"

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
	if mayHavePassword(source) {
		files.location = RedactArgument(source)
	}
	_, name := path.Split(target.Path)
	if name == "" {
		return nil, fmt.Errorf("source %q names no file, expected a URL such as https://HOST/model.gguf", files)
	}
	files.strippedDirectory, files.isSingleFile = path.Dir(target.Path), true
	content := &blob{client: client, url: target, size: -1}
	var attempts copyAttempts
	err = client.callDuringOutage(ctx, func() error { return content.probeSize(ctx, &attempts) })
	if err == nil && content.size < 0 {
		err = content.waitForCopy(ctx)
	}
	if err == nil {
		err = files.addFile(chunking.Object{Key: name, Size: content.size, Digest: digest}, content.readRange)
	}
	if err != nil {
		return nil, fmt.Errorf("open source %q: %w", files, err)
	}
	return files, nil
}

// probeSize sets size, unless the server states none. It sends no HEAD, since a presigned URL is valid
// for one method. If the server ignores Range, it calls copyResponse with attempts.
func (b *blob) probeSize(ctx context.Context, attempts *copyAttempts) error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	response, err := b.sendGet(ctx, b.url, "bytes=0-0")
	if err != nil {
		return err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusPartialContent {
		return b.copyResponse(response, cancel, attempts)
	}
	_, _, b.size = parseContentRange(response.Header.Get("Content-Range"))
	b.expectsRedirect.Store(response.Request.Response != nil)
	return nil
}
