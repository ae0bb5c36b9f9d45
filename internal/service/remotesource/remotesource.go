// Package remotesource reads the source of a publication from an object store, a Hugging Face hub,
// an OCI registry or a web server. Each is a chunking.Bucket, which is read with parallel range requests.
//
// No error and no Bucket.String holds a credential, or the user information or the query of a URL.
package remotesource

import (
	"context"
	"crypto"
	"errors"
	"fmt"
	"regexp"
	"strings"

	"rackswarm/internal/format/chunking"
)

// Options are the flags of publish that only some schemes accept.
type Options struct {
	// SHA256 is the digest of the file at an HTTP or HTTPS URL, in hexadecimal.
	SHA256 string
	// UsesPlainHTTP contacts an OCI registry without TLS.
	UsesPlainHTTP bool
}

var (
	schemePrefix = regexp.MustCompile(`^[A-Za-z][A-Za-z0-9+.-]*://`)
	// supportedScheme also matches a URL with one slash, or with a space or a quote before it.
	supportedScheme = regexp.MustCompile(`(?i)^[\s"']*(s3|hf|oci|https?):/`)
	// userInformation has the scheme as its group. A password may contain slashes.
	userInformation = regexp.MustCompile(`(?s)^([^/]*/+)(?:[^/@]*:.*|[^/]*)@`)
	// hostWithPort starts a URL without user information, although an @ may follow. Only these schemes have a port.
	hostWithPort = regexp.MustCompile(`(?i)^[\s"']*(oci|https?):/+[^/@]*:\d+/`)
	// digestReference matches the only @ of an artifact's reference.
	digestReference = regexp.MustCompile(`^[^@]*@sha\d+:[[:xdigit:]]*$`)
)

// splitScheme returns the scheme of source in lower case, or "" for a local path, and the text after it.
func splitScheme(source string) (scheme, reference string) {
	prefix := schemePrefix.FindString(source)
	return strings.ToLower(strings.TrimSuffix(prefix, "://")), source[len(prefix):]
}

// IsURL reports whether source is no local path.
func IsURL(source string) bool { return schemePrefix.MatchString(source) }

// RedactArgument returns argument, which may be a malformed URL, without its user information, query and fragment. It changes no other argument.
func RedactArgument(argument string) string {
	if !IsURL(argument) && !supportedScheme.MatchString(argument) {
		return argument
	}
	switch {
	case mayHavePassword(argument):
		return supportedScheme.FindString(argument) + "/..."
	case !hostWithPort.MatchString(argument):
		argument = userInformation.ReplaceAllString(argument, "$1")
	}
	return argument[:strings.IndexAny(argument+"?", "?#")]
}

// mayHavePassword reports whether the host, the port and the path of a URL could also be user information, with a password that starts with digits.
func mayHavePassword(text string) bool {
	return hostWithPort.MatchString(text) && strings.Contains(text, "@") && !digestReference.MatchString(text)
}

// IsSameStorage reports whether both sources are local paths, or both are in the object store.
func IsSameStorage(first, second string) bool {
	firstScheme, _ := splitScheme(first)
	secondScheme, _ := splitScheme(second)
	return firstScheme == secondScheme && (firstScheme == "" || firstScheme == "s3")
}

// ValidateOptions checks that options suit source, which may be a local path.
func ValidateOptions(source string, options Options) error {
	scheme, _ := splitScheme(source)
	switch isDownload := scheme == "http" || scheme == "https"; {
	case scheme == "" && supportedScheme.MatchString(source): // As a missing path, it would be quoted with its credentials.
		return errors.New("the source is a malformed URL, expected SCHEME:// at its start; write ./ before a local path of that name")
	case options.SHA256 != "" && !isDownload:
		return errors.New("--sha256 requires an https:// or http:// source")
	case options.SHA256 == "" && isDownload:
		return fmt.Errorf("an %s:// source requires --sha256", scheme)
	case isDownload:
		if _, err := chunking.ParseObjectDigest(crypto.SHA256, options.SHA256); err != nil {
			return fmt.Errorf("--sha256: %w", err)
		}
	}
	return nil
}

// OpenBucket returns the files at the URL source. It resolves a branch or a tag once, and the String of the result names that revision.
func OpenBucket(ctx context.Context, source string, options Options) (bucket chunking.Bucket, err error) {
	err = chunking.TrackRetries(ctx, func(ctx context.Context) (err error) {
		bucket, err = openByScheme(ctx, source, options)
		return err
	})
	return bucket, err
}

func openByScheme(ctx context.Context, source string, options Options) (chunking.Bucket, error) {
	switch scheme, reference := splitScheme(source); scheme {
	case "s3":
		return openS3Bucket(ctx, s3Prefix+reference)
	case "hf":
		return openHubRevision(ctx, reference)
	case "oci":
		return openArtifact(ctx, reference, options.UsesPlainHTTP)
	case "http", "https":
		return openDownload(ctx, source, options.SHA256)
	default:
		return nil, fmt.Errorf("the source has the scheme %q, expected a local path, s3://, hf://, oci://, https:// or http://", scheme)
	}
}
