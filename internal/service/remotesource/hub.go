package remotesource

import (
	"bytes"
	"cmp"
	"context"
	"crypto"
	_ "crypto/sha1" // for the object IDs of Git
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"os"
	"path"
	"regexp"
	"strings"

	"rackswarm/internal/format/chunking"
)

const defaultHubEndpoint = "https://huggingface.co"

var (
	// hubReference has the groups repository, revision and path. As in huggingface_hub, any other slash in a revision is written %2F.
	hubReference = regexp.MustCompile(`^(\w[\w.-]*/\w[\w.-]*)(?:@(refs/(?:pr|convert)/[\w.-]+|[^/?]+))?(?:/([^?]*?))?/?$`)
	commitID     = regexp.MustCompile(`^[0-9a-f]{40}$`)
	nextPageLink = regexp.MustCompile(`<([^>]*)>[^,]*;\s*rel="?next\b`)
)

// hubRepository is a model on a server with the API of the Hugging Face Hub.
type hubRepository struct {
	client *httpClient
	name   string
}

// hubEntry is an element of the listing of a tree.
type hubEntry struct {
	Type, Path, OID string
	Size            int64
	// LFS is set if Git holds only a pointer to the file.
	LFS *struct{ OID string }
}

// openHubRevision returns the files of reference, which is ORG/MODEL[@REVISION][/PATH].
func openHubRevision(ctx context.Context, reference string) (*snapshot, error) {
	match := hubReference.FindStringSubmatch(reference)
	if match == nil {
		return nil, errors.New("parse the source: expected hf://ORG/MODEL[@REVISION][/PATH]")
	}
	revision, err := url.PathUnescape(cmp.Or(match[2], "main"))
	if err != nil {
		return nil, fmt.Errorf("parse the revision of the source: %w", err)
	}
	client, err := newHubClient()
	if err != nil {
		return nil, err
	}
	files, err := hubRepository{client, match[1]}.listRevision(ctx, revision, match[3])
	if err != nil {
		return nil, fmt.Errorf("list source %q: %w", "hf://"+reference, err)
	}
	return files, nil
}

func newHubClient() (*httpClient, error) {
	endpoint, err := parseHTTPURL(cmp.Or(strings.TrimSpace(os.Getenv("HF_ENDPOINT")), defaultHubEndpoint))
	if err != nil {
		return nil, fmt.Errorf("parse HF_ENDPOINT: %w", err)
	}
	endpoint.Path = cmp.Or(endpoint.Path, "/") // JoinPath keeps an empty path relative.
	client := newHTTPClient(endpoint)
	client.credentialsHint = "; check the name, and set HF_TOKEN for a private or gated model"
	if token := strings.TrimSpace(os.Getenv("HF_TOKEN")); token != "" {
		client.credentialsHint = "; check the name, and that HF_TOKEN grants access to the model"
		client.sendAuthorized = func(request *http.Request) (*http.Response, error) {
			request.Header.Set("Authorization", "Bearer "+token)
			return client.anonymous.Do(request)
		}
	}
	return client, nil
}

// listRevision returns the file or the directory at selectedPath, which is empty for the whole repository.
func (r hubRepository) listRevision(ctx context.Context, revision, selectedPath string) (*snapshot, error) {
	var commit struct{ SHA string }
	if _, err := r.fetchJSON(ctx, r.client.origin.JoinPath("api/models", r.name, "revision", url.PathEscape(revision)), &commit); err != nil {
		return nil, err
	}
	if !commitID.MatchString(commit.SHA) || commitID.MatchString(revision) && commit.SHA != revision {
		return nil, fmt.Errorf("the hub resolved revision %q to %.64q, expected its commit ID", revision, commit.SHA)
	}
	files := newSnapshot("hf://" + path.Join(r.name+"@"+commit.SHA, selectedPath))
	files.strippedDirectory = selectedPath
	err := r.visitTree(ctx, commit.SHA, func(entry hubEntry) error {
		key, isSelected := strings.CutPrefix(entry.Path, strings.TrimPrefix(selectedPath+"/", "/"))
		if entry.Path == selectedPath && entry.Type != "directory" {
			files.strippedDirectory, files.isSingleFile = path.Dir(selectedPath), true
			key, isSelected = path.Base(selectedPath), true
		}
		directory, name := path.Split(entry.Path)
		below, isEnclosing := strings.CutPrefix(selectedPath, directory)
		if !isSelected && !isEnclosing || entry.Type == "directory" {
			return nil
		}
		content := &blob{client: r.client, size: entry.Size, url: r.client.origin.JoinPath(r.name, "resolve", commit.SHA, (&url.URL{Path: entry.Path}).EscapedPath())}
		if !isSelected {
			key = strings.Repeat(parentPrefix, 1+strings.Count(below, "/")) + name
			files.enclosing[key] = snapshotFile{chunking.Object{Key: key, Size: entry.Size}, content.readRange}
			return nil
		}
		digest, err := entry.parseDigest()
		if err != nil {
			return fmt.Errorf("file %q: %w%s", entry.Path, err, r.client.credentialsHint)
		}
		return files.addFile(chunking.Object{Key: key, Size: entry.Size, Digest: digest}, content.readRange)
	})
	if err == nil && len(files.files) == 0 {
		err = fmt.Errorf("commit %s has no file at path %q", commit.SHA, "/"+selectedPath)
	}
	return files, err
}

func (e hubEntry) parseDigest() (*chunking.ObjectDigest, error) {
	if e.LFS != nil {
		return chunking.ParseObjectDigest(crypto.SHA256, e.LFS.OID)
	}
	digest, err := chunking.ParseObjectDigest(crypto.SHA1, e.OID)
	if err == nil {
		digest.Prefix = fmt.Appendf(nil, "blob %d\x00", e.Size)
	}
	return digest, err
}

// visitTree calls visit with each entry of commit, until that fails.
func (r hubRepository) visitTree(ctx context.Context, commit string, visit func(hubEntry) error) error {
	page := r.client.origin.JoinPath("api/models", r.name, "tree", commit)
	page.RawQuery = "recursive=true"
	for entryCount, isUsedQuery := 0, map[string]bool{}; !isUsedQuery[page.RawQuery]; {
		var entries []hubEntry
		header, err := r.fetchJSON(ctx, page, &entries)
		entryCount += max(len(entries), 1)
		if err := cmp.Or(err, checkEntryCount(entryCount)); err != nil {
			return err
		}
		for _, entry := range entries {
			if err := visit(entry); err != nil {
				return err
			}
		}
		link := nextPageLink.FindStringSubmatch(strings.Join(header.Values("Link"), ","))
		if link == nil {
			return nil
		}
		// Only the cursor is used, since a mirror may pass on a link to its upstream.
		isUsedQuery[page.RawQuery], page = true, new(*page)
		_, page.RawQuery, _ = strings.Cut(link[1], "?")
	}
	return errors.New("the hub repeated a page of its listing")
}

func (r hubRepository) fetchJSON(ctx context.Context, target *url.URL, result any) (header http.Header, err error) {
	err = r.client.fetchDocument(ctx, func(ctx context.Context) error {
		response, err := r.client.sendGet(ctx, target, "")
		if err != nil {
			return err
		}
		defer response.Body.Close()
		header = response.Header
		document, err := readDocument(response.Body)
		if err != nil {
			return err
		}
		// Unlike Unmarshal, a Decoder reports an early end as io.ErrUnexpectedEOF.
		if err := json.NewDecoder(bytes.NewReader(document)).Decode(result); errors.Is(err, io.EOF) {
			return fmt.Errorf("%s sent an empty response: %w", target.Host, io.ErrUnexpectedEOF)
		} else if err != nil {
			return fmt.Errorf("decode the response of %s: %w", target.Host, err)
		}
		return nil
	})
	return header, err
}
