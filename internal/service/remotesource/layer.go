package remotesource

import (
	"archive/tar"
	"bufio"
	"bytes"
	"cmp"
	"context"
	"crypto"
	_ "crypto/sha512" // for the second algorithm of the OCI image specification
	"encoding/json"
	"fmt"
	"io"
	"path"
	"regexp"
	"slices"
	"strings"

	"github.com/klauspost/compress/gzip"
	"github.com/klauspost/compress/zstd"
	ocispec "github.com/opencontainers/image-spec/specs-go/v1"
	"oras.land/oras-go/v2/content/file"

	"rackswarm/internal/format/chunking"
)

const (
	// maxTarFrameSize bounds the headers before the only file of a layer, and the padding after it.
	maxTarFrameSize = 16 << 10
	// layerReadSize is the size of a request for a layer that is read in order.
	layerReadSize = 16 << 20
	// A layer may unpack to minUnpackedSizeLimit plus maxLayerExpansion times its size, which gzip never exceeds.
	minUnpackedSizeLimit = 1 << 30
	maxLayerExpansion    = 1100
	// maxLinkDepth is the number of symbolic links that Linux follows in one path.
	maxLinkDepth = 40
)

var (
	// modelPackMediaType has the encoding of the layer as its group. The specification was first named CNAI.
	modelPackMediaType = regexp.MustCompile(`^application/vnd\.(?:cncf|cnai)\.model\..*\.v1\.(raw|tar|tar\+gzip|tar\+zstd)$`)
	// modelKitMediaType matches the other layers of formats whose clients do not write a layer as the file that its annotation names.
	modelKitMediaType = regexp.MustCompile(`^application/vnd\.(kitops|(cncf|cnai)\.model)\.`)
	// packedMediaType matches a layer that is an archive, or is compressed or encrypted, and archiveName the title of one that is meant to stay so.
	packedMediaType = regexp.MustCompile(`[./+-](tar|gzip|zstd|zip|encrypted)$`)
	archiveName     = regexp.MustCompile(`(?i)\.(tar|t?gz|t?zstd?|zip|nemo)$`)

	layerAlgorithms = map[string]crypto.Hash{"sha256": crypto.SHA256, "sha384": crypto.SHA384, "sha512": crypto.SHA512}
)

func isExecutableMode(mode int64) bool { return mode&0o111 != 0 }

// addLayer adds the files that "oras pull" or a ModelPack client would write for layer.
func addLayer(ctx context.Context, files *snapshot, layer ocispec.Descriptor, content *blob) error {
	if err := layer.Digest.Validate(); err != nil {
		return err
	}
	digest, err := chunking.ParseObjectDigest(layerAlgorithms[layer.Digest.Algorithm().String()], layer.Digest.Encoded())
	if err != nil {
		return err
	}
	getModelAnnotation := func(name string) string {
		return cmp.Or(layer.Annotations["org.cncf.model."+name], layer.Annotations["org.cnai.model."+name])
	}
	filePath := cmp.Or(getModelAnnotation("filepath"), layer.Annotations[ocispec.AnnotationTitle])
	encoding := findLayerEncoding(layer)
	switch {
	case layer.Size < 0:
		return fmt.Errorf("its size is %d", layer.Size)
	case layer.MediaType == ocispec.MediaTypeEmptyJSON && filePath == "":
		return nil
	case encoding == "":
		return fmt.Errorf("it has the media type %q and the name %q, expected an ORAS or ModelPack artifact; unpack it with its own client, and publish the directory", layer.MediaType, filePath)
	case encoding == "tar":
		if isAdded, err := addSoleMember(ctx, files, content, *digest); isAdded || err != nil {
			return err
		}
		return unpackLayer(ctx, files, content, digest, encoding)
	case encoding != "raw":
		return unpackLayer(ctx, files, content, digest, encoding)
	case filePath == "" || strings.HasSuffix(filePath, "/") || slices.Contains(strings.Split(filePath, "/"), ".."):
		return fmt.Errorf("it has the name %q, expected the path of a file", filePath)
	}
	var metadata struct{ Mode int64 }
	_ = json.Unmarshal([]byte(getModelAnnotation("file.metadata+json")), &metadata) // The annotation is optional.
	return files.addFile(chunking.Object{Key: path.Clean(filePath), Size: layer.Size, Digest: digest, IsExecutable: isExecutableMode(metadata.Mode)}, content.readRange)
}

// findLayerEncoding returns raw, tar, tar+gzip or tar+zstd, or "" if neither ORAS nor ModelPack defines the files of layer.
// "oras push" accepts any media type for a file, and uses that of a tar layer by default.
func findLayerEncoding(layer ocispec.Descriptor) string {
	title := layer.Annotations[ocispec.AnnotationTitle]
	switch match := modelPackMediaType.FindStringSubmatch(layer.MediaType); {
	case layer.Annotations[file.AnnotationUnpack] == "true":
		return "tar+gzip"
	case match != nil:
		return match[1]
	case title == "", modelKitMediaType.MatchString(layer.MediaType):
		return ""
	case layer.MediaType != ocispec.MediaTypeImageLayer && packedMediaType.MatchString(layer.MediaType) && !archiveName.MatchString(title):
		return ""
	}
	return "raw"
}

// addSoleMember adds the file of a tar archive that has no other member, without reading that file.
// With the bytes around it, digest, which is that of content, then verifies it during the upload.
func addSoleMember(ctx context.Context, files *snapshot, content *blob, digest chunking.ObjectDigest) (isAdded bool, _ error) {
	prefix := make([]byte, min(content.size, maxTarFrameSize))
	if err := content.readRange(ctx, 0, prefix); err != nil {
		return false, err
	}
	unread := bytes.NewReader(prefix)
	header, _ := tar.NewReader(unread).Next() // unpackLayer reports an invalid archive.
	if header == nil || header.Typeflag != tar.TypeReg {
		return false, nil
	}
	offset := int64(len(prefix) - unread.Len())
	suffixSize := content.size - offset - header.Size
	if suffixSize < 0 || suffixSize > maxTarFrameSize || isSparse(header) {
		return false, nil
	}
	digest.Prefix, digest.Suffix = bytes.Clone(prefix[:offset]), make([]byte, suffixSize)
	if err := content.readRange(ctx, offset+header.Size, digest.Suffix); err != nil || len(bytes.TrimLeft(digest.Suffix, "\x00")) > 0 {
		return false, err
	}
	return true, files.addFile(describeMember(header, &digest), rangeReader(content.readRange).addOffset(offset))
}

func isSparse(header *tar.Header) bool {
	return header.PAXRecords["GNU.sparse.major"] != "" || header.PAXRecords["GNU.sparse.map"] != ""
}

func describeMember(header *tar.Header, digest *chunking.ObjectDigest) chunking.Object {
	return chunking.Object{Key: path.Clean(header.Name), Size: header.Size, Digest: digest, IsExecutable: isExecutableMode(header.Mode)}
}

// unpackLayer reads all of content, verifies it, and adds its members. Those of a plain archive are later
// requested again. A compressed one has no ranges, so it is decompressed into a temporary file.
func unpackLayer(ctx context.Context, files *snapshot, content *blob, digest *chunking.ObjectDigest, encoding string) error {
	hasher := digest.NewHasher()
	received := bufio.NewReaderSize(io.TeeReader(content.newReader(ctx), hasher), int(min(content.size, layerReadSize)))
	archive, readRange := io.Reader(received), rangeReader(content.readRange)
	if encoding != "tar" {
		decoder, err := newLayerDecoder(received, encoding)
		if err != nil {
			return fmt.Errorf("decode %s: %w", encoding, err)
		}
		var output io.Writer
		if output, readRange, err = createTemporaryFile(); err != nil {
			return err
		}
		archive = io.TeeReader(decoder, output)
	}
	if err := addMembers(files, archive, minUnpackedSizeLimit+maxLayerExpansion*content.size, readRange); err != nil {
		return fmt.Errorf("unpack %s: %w", encoding, err)
	}
	if _, err := io.Copy(io.Discard, struct{ io.Reader }{received}); err != nil { // WriteTo would bypass the buffer.
		return err
	}
	return digest.VerifyHasher(hasher)
}

func newLayerDecoder(content io.Reader, encoding string) (io.Reader, error) {
	if encoding == "tar+gzip" {
		return gzip.NewReader(content)
	}
	return zstd.NewReader(content, zstd.WithDecoderConcurrency(1)) // It then has no goroutine to close.
}

// addMembers adds each member of the tar archive in stream with its own digest. readRange has the same bytes as stream.
func addMembers(files *snapshot, stream io.Reader, sizeLimit int64, readRange rangeReader) error {
	unread, targetByLink := &io.LimitedReader{R: stream, N: sizeLimit}, map[string]string{}
	for archive := tar.NewReader(unread); ; {
		header, err := archive.Next()
		switch {
		case unread.N == 0 || err == nil && header.Size > unread.N:
			err = fmt.Errorf("it expands to more than %d bytes", sizeLimit)
		case err == io.EOF: //nolint:errorlint // A wrapped one is a closed connection.
			return addLinks(files, targetByLink)
		case err != nil, header.Typeflag == tar.TypeXGlobalHeader, header.Typeflag == tar.TypeDir && path.Clean(header.Name) == ".":
		case header.Typeflag == tar.TypeDir:
			err = files.addFile(chunking.Object{Key: path.Clean(header.Name) + "/"}, nil)
		case header.Typeflag == tar.TypeSymlink && !path.IsAbs(header.Linkname):
			targetByLink[path.Clean(header.Name)] = path.Join(path.Dir(header.Name), header.Linkname)
		case header.Typeflag == tar.TypeSymlink, header.Typeflag == tar.TypeLink:
			targetByLink[path.Clean(header.Name)] = path.Clean(header.Linkname)
		case header.Typeflag != tar.TypeReg || isSparse(header):
			err = fmt.Errorf("member %q is a special or sparse file", header.Name)
		default:
			offset, hasher := sizeLimit-unread.N, crypto.SHA256.New()
			if _, err = io.Copy(hasher, archive); err == nil {
				err = files.addFile(describeMember(header, &chunking.ObjectDigest{Algorithm: crypto.SHA256, Sum: hasher.Sum(nil)}), readRange.addOffset(offset))
			}
		}
		if err := cmp.Or(err, checkEntryCount(len(targetByLink))); err != nil {
			return err
		}
	}
}

// addLinks adds each link as a copy of its target, as the listing of a directory does.
func addLinks(files *snapshot, targetByLink map[string]string) error {
	for link, targetPath := range targetByLink {
		for range maxLinkDepth {
			targetPath = cmp.Or(targetByLink[targetPath], targetPath)
		}
		target, isFile := files.files[targetPath]
		if !isFile {
			return fmt.Errorf("member %q links to %q, expected a regular file of the artifact", link, targetPath)
		}
		target.Key = link
		if err := files.addFile(target.Object, target.readRange); err != nil {
			return err
		}
	}
	return nil
}
