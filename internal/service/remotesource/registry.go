package remotesource

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net"
	"net/http"
	"net/url"

	ocispec "github.com/opencontainers/image-spec/specs-go/v1"
	"oras.land/oras-go/v2/registry/remote"
	"oras.land/oras-go/v2/registry/remote/auth"
	"oras.land/oras-go/v2/registry/remote/credentials"
	"oras.land/oras-go/v2/registry/remote/errcode"
)

// maxIndexDepth bounds the indexes between a reference and its manifest.
const maxIndexDepth = 4

// registryRepository is a repository of an OCI registry.
type registryRepository struct {
	*remote.Repository

	client *httpClient
}

// artifactManifest has the fields of an image manifest and of an index.
type artifactManifest struct {
	Config            ocispec.Descriptor
	Layers, Manifests []ocispec.Descriptor
}

// openArtifact returns the files of reference, which is REGISTRY/REPOSITORY[:TAG][@DIGEST].
func openArtifact(ctx context.Context, reference string, usesPlainHTTP bool) (*snapshot, error) {
	repository, err := newRegistryRepository(reference, usesPlainHTTP)
	if err != nil {
		return nil, err
	}
	files, err := repository.listArtifact(ctx)
	if host := repository.client.origin.Hostname(); isPlainHTTPResponse(err) && !usesPlainHTTP {
		if host == "localhost" || net.ParseIP(host).IsLoopback() {
			return openArtifact(ctx, reference, true)
		}
		err = fmt.Errorf("%w; pass --plain-http for a registry without TLS", err)
	}
	if err != nil {
		return nil, fmt.Errorf("list source %q: %w", "oci://"+repository.Reference.String(), redactedError{err})
	}
	return files, nil
}

func newRegistryRepository(reference string, usesPlainHTTP bool) (*registryRepository, error) {
	repository, err := remote.NewRepository(reference)
	if err != nil { // It quotes reference, which may hold a password.
		return nil, errors.New("parse the source: expected oci://REGISTRY/REPOSITORY:TAG or oci://REGISTRY/REPOSITORY@sha256:HEX, with REPOSITORY in lower case")
	}
	store, err := credentials.NewStoreFromDocker(credentials.StoreOptions{})
	if err != nil {
		return nil, fmt.Errorf("load the Docker configuration: %w", err)
	}
	client := newHTTPClient(&url.URL{Scheme: "https", Host: repository.Reference.Host(), Path: "/v2"})
	if usesPlainHTTP {
		client.origin.Scheme = "http"
	}
	client.credentialsHint = "; check the name, and run oras login or docker login for a private repository"
	// Package auth omits the headers from the error of a token request.
	delayReporter := &http.Client{CheckRedirect: checkRedirect, Transport: roundTripFunc(func(request *http.Request) (*http.Response, error) {
		response, err := client.anonymous.Transport.RoundTrip(request)
		if err != nil || !isTemporaryStatus(response.StatusCode) {
			return response, err
		}
		response.Body.Close()
		return nil, client.newStatusError(request.URL.Host, response.StatusCode, response.Header)
	})}
	authorized := &auth.Client{Client: delayReporter, Cache: auth.NewSingleContextCache(), Credential: newDockerCredentialFunc(store)}
	client.sendAuthorized = func(request *http.Request) (*http.Response, error) {
		response, err := authorized.Do(request)
		if refusal, isTokenRefused := errors.AsType[*errcode.ErrorResponse](err); isTokenRefused {
			err = client.newStatusError(refusal.URL.Host, refusal.StatusCode, nil)
		} else if errors.Is(err, auth.ErrBasicCredentialNotFound) {
			err = client.newStatusError(request.URL.Host, http.StatusUnauthorized, nil)
		}
		return response, err
	}
	repository.Client, repository.PlainHTTP = client, usesPlainHTTP
	return &registryRepository{repository, client}, nil
}

// roundTripFunc implements http.RoundTripper.
type roundTripFunc func(*http.Request) (*http.Response, error)

func (f roundTripFunc) RoundTrip(request *http.Request) (*http.Response, error) { return f(request) }

func (r *registryRepository) listArtifact(ctx context.Context) (*snapshot, error) {
	pinned := r.Reference
	for range maxIndexDepth {
		manifest, digest, err := r.fetchManifest(ctx, pinned.ReferenceOrDefault())
		switch {
		case err != nil:
			return nil, err
		case len(manifest.Manifests) > 1:
			return nil, fmt.Errorf("it is an index of %d manifests; select one by its digest, such as @%s", len(manifest.Manifests), manifest.Manifests[0].Digest)
		case len(manifest.Manifests) == 1:
			pinned.Reference = manifest.Manifests[0].Digest.String()
			if err := pinned.ValidateReferenceAsDigest(); err != nil {
				return nil, err
			}
		default:
			pinned.Reference = digest
			files := newSnapshot("oci://" + pinned.String())
			if manifest.Config.Annotations[ocispec.AnnotationTitle] != "" { // "oras pull" then writes it as a file.
				manifest.Layers = append(manifest.Layers, manifest.Config)
			}
			return files, r.addLayers(ctx, files, manifest.Layers)
		}
	}
	return nil, fmt.Errorf("it nests %d or more indexes", maxIndexDepth)
}

// fetchManifest returns the manifest at a tag or a digest, and its verified digest.
func (r *registryRepository) fetchManifest(ctx context.Context, reference string) (manifest artifactManifest, digest string, err error) {
	err = r.client.fetchDocument(ctx, func(ctx context.Context) error {
		descriptor, body, err := r.FetchReference(ctx, reference)
		if err != nil {
			return err
		}
		defer body.Close()
		document, err := readDocument(body)
		if err != nil {
			return err
		}
		if digest = descriptor.Digest.Algorithm().FromBytes(document).String(); digest != descriptor.Digest.String() {
			return fmt.Errorf("the manifest has the digest %s, expected %s", digest, descriptor.Digest)
		}
		if err := json.Unmarshal(document, &manifest); err != nil {
			return fmt.Errorf("decode manifest %s: %w", digest, err)
		}
		return nil
	})
	return manifest, digest, err
}

func (r *registryRepository) addLayers(ctx context.Context, files *snapshot, layers []ocispec.Descriptor) error {
	for _, layer := range layers {
		content := &blob{client: r.client, url: r.client.origin.JoinPath(r.Reference.Repository, "blobs", layer.Digest.String()), size: layer.Size}
		if err := addLayer(ctx, files, layer, content); err != nil {
			return fmt.Errorf("layer %q: %w", layer.Digest, err)
		}
	}
	if len(files.files) == 0 {
		return errors.New("the artifact has no files")
	}
	return nil
}
