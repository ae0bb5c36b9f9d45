package remotesource

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net/http"
	"net/http/httptrace"
	"net/url"
	"regexp"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	awsmiddleware "github.com/aws/aws-sdk-go-v2/aws/middleware"
	awshttp "github.com/aws/aws-sdk-go-v2/aws/transport/http"
	"github.com/aws/aws-sdk-go-v2/config"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/aws/smithy-go"
	"github.com/aws/smithy-go/logging"
	smithyhttp "github.com/aws/smithy-go/transport/http"

	"rackswarm/internal/format/chunking"
)

const (
	s3Prefix = "s3://"
	// defaultRegion is assumed if none is configured. S3 answers a request to it with the bucket's region.
	defaultRegion = "us-east-1"
)

// maxListAttemptCount attempts of listTimeout each bound the wait for one page of a listing, unless the command has a timeout.
const maxListAttemptCount = 3

var (
	listTimeout = 35 * time.Second

	// s3Query matches a query, unlike a prefix that only has a question mark.
	s3Query = regexp.MustCompile(`(?s)^s3://[^/]*[?#]|\?.*=`)

	errNoListing = errors.New("the store answered with a document that is no listing")
)

// s3Bucket implements chunking.Bucket.
type s3Bucket struct {
	retrier

	client *s3.Client
	name   string
	prefix string // empty, or ends with a slash

	headerTimerByKey sync.Map // of *headerTimer
	// extraListTimeout is added to listTimeout, in nanoseconds.
	extraListTimeout atomic.Int64
}

// openS3Bucket returns the bucket at source, which is s3://BUCKET/PREFIX. PREFIX is literal text,
// and names a directory: s3://b/v1 includes v1/model, but not v10/model.
func openS3Bucket(ctx context.Context, source string) (*s3Bucket, error) {
	if userInformation.MatchString(source) || s3Query.MatchString(source) { // Any other error would quote it.
		return nil, errors.New("the source has user information or a query, expected s3://BUCKET/PREFIX; pass credentials and settings in the AWS_* variables")
	}
	name, prefix, _ := strings.Cut(strings.TrimPrefix(source, s3Prefix), "/")
	if name == "" {
		return nil, fmt.Errorf("source %q names no bucket, expected s3://BUCKET/PREFIX", source)
	}
	if prefix != "" && !strings.HasSuffix(prefix, "/") {
		prefix += "/"
	}
	httpClient := awshttp.NewBuildableClient().WithTransportOptions(configureTransport, func(transport *http.Transport) { transport.ResponseHeaderTimeout = headerTimeout })
	loaded, err := config.LoadDefaultConfig(ctx, config.WithHTTPClient(httpClient), config.WithDefaultRegion(defaultRegion), config.WithLogger(logging.Nop{}),
		// A store may send the checksum of the whole object with a range of it.
		config.WithResponseChecksumValidation(aws.ResponseChecksumValidationWhenRequired))
	if err != nil {
		return nil, fmt.Errorf("load the AWS configuration for %q: %w", source, err)
	}
	loaded.Credentials = redactProcessErrors(loaded.Credentials)
	loaded.RetryMaxAttempts = cmp.Or(loaded.RetryMaxAttempts, maxAttemptCount)
	client := s3.NewFromConfig(loaded, func(options *s3.Options) {
		options.UsePathStyle = options.BaseEndpoint != nil                                        // Few other stores have a DNS name for each bucket.
		if buildable, isBuildable := options.HTTPClient.(*awshttp.BuildableClient); isBuildable { // Only the credential providers keep the fixed limit.
			options.HTTPClient = buildable.WithTransportOptions(func(transport *http.Transport) { transport.ResponseHeaderTimeout = 0 })
		}
		if retryer, isV2 := options.Retryer.(aws.RetryerV2); isV2 {
			options.Retryer = recordingRetryer{retryer}
		}
	})
	bucket := &s3Bucket{client: client, name: name, prefix: prefix}
	if err := bucket.selectRegion(ctx); err != nil {
		return nil, fmt.Errorf("list source %q: %w", source, err)
	}
	return bucket, nil
}

// findS3Response returns the response with which the store has caused err, or nil.
func findS3Response(err error) *smithyhttp.Response {
	if refusal, isResponse := errors.AsType[*awshttp.ResponseError](err); isResponse && refusal.Response.Response != nil && refusal.Response.StatusCode != 0 {
		return refusal.Response
	}
	return nil
}

// selectRegion makes a first request, and moves the client to the region that a refusal names.
func (b *s3Bucket) selectRegion(ctx context.Context) error {
	var err error
	hasRefused := false
	outageErr := b.callDuringOutage(ctx, func() error {
		_, err = b.listPage(ctx, &s3.ListObjectsV2Input{Bucket: &b.name, Prefix: &b.prefix, MaxKeys: aws.Int32(1)})
		refusal := findS3Response(err)
		_, isStalled := errors.AsType[*temporaryError](err)
		if hasRefused = hasRefused || refusal != nil && isTemporaryStatus(refusal.StatusCode); isStalled || hasRefused && findTemporaryError(err) != nil {
			return err
		}
		return nil // A store that has never answered is probably misnamed.
	})
	if outageErr != nil {
		return outageErr
	}
	if refusal := findS3Response(err); refusal != nil {
		if region := refusal.Header.Get("X-Amz-Bucket-Region"); region != "" && region != b.client.Options().Region {
			b.client = s3.New(b.client.Options(), func(options *s3.Options) { options.Region = region })
			return nil
		}
	}
	if errors.Is(err, errNoListing) || isTruncatedResponse(err) {
		return nil // ListObjects repeats the request, and reports a lasting error.
	}
	return err
}

// listPage repeats a request whose response stalls, breaks off or is no listing, which the SDK does not.
// If ctx has a deadline, a stall of a request that was sent doubles the timeout, and is a temporaryError.
func (b *s3Bucket) listPage(ctx context.Context, request *s3.ListObjectsV2Input) (page *s3.ListObjectsV2Output, err error) {
	_, hasDeadline := ctx.Deadline()
	for range maxListAttemptCount {
		var isSent atomic.Bool
		timeout := listTimeout + time.Duration(b.extraListTimeout.Load())
		requestCtx, cancel := context.WithTimeout(httptrace.WithClientTrace(ctx, &httptrace.ClientTrace{WroteHeaders: func() { isSent.Store(true) }}), timeout)
		page, err = b.client.ListObjectsV2(requestCtx, request)
		isStalled := err != nil && requestCtx.Err() != nil
		cancel()
		switch _, isBroken := errors.AsType[*smithy.DeserializationError](err); {
		case ctx.Err() != nil:
			return page, err
		case isStalled:
			err = fmt.Errorf("%w within %s", chunking.ErrStalled, timeout)
			if hasDeadline && isSent.Load() {
				b.extraListTimeout.Store(int64(min(2*timeout, maxHeaderTimeout) - listTimeout))
				return nil, &temporaryError{cause: err, isStall: true}
			}
		case err == nil && page.IsTruncated == nil && page.KeyCount == nil && len(page.Contents) == 0:
			err = errNoListing
			// The SDK accepts a document that ends before its root element, and only a length proves that it is complete.
			if response, isHTTP := awsmiddleware.GetRawResponse(page.ResultMetadata).(*smithyhttp.Response); isHTTP && response.ContentLength < 0 {
				err = fmt.Errorf("%w: %w", errNoListing, io.ErrUnexpectedEOF)
			}
		case !isBroken:
			return page, err
		}
	}
	return nil, err
}

// String implements chunking.Bucket.
func (b *s3Bucket) String() string { return s3Prefix + b.name + "/" + b.prefix }

// ListObjects implements chunking.Bucket.
func (b *s3Bucket) ListObjects(ctx context.Context, visit func(chunking.Object) error) error {
	// XML cannot carry every key, so keys are requested in URL encoding.
	request := &s3.ListObjectsV2Input{Bucket: &b.name, Prefix: &b.prefix, EncodingType: types.EncodingTypeUrl}
	for isUsedToken := map[string]bool{}; ; {
		var page *s3.ListObjectsV2Output
		err := b.callDuringOutage(ctx, func() (err error) {
			page, err = b.listPage(ctx, request)
			return err
		})
		if err != nil {
			return err
		}
		for _, listed := range page.Contents {
			object, err := decodeObject(listed, page.EncodingType, b.prefix)
			if err != nil {
				return err
			}
			if err := visit(object); err != nil {
				return err
			}
		}
		token := aws.ToString(page.NextContinuationToken)
		switch isTruncated := *cmp.Or(page.IsTruncated, new(token != "")); {
		case !isTruncated:
			return nil
		case token == "":
			return errors.New("the store truncated its listing without a continuation token")
		case isUsedToken[token]:
			return fmt.Errorf("the store repeated the continuation token %q", token)
		}
		request.ContinuationToken, isUsedToken[token] = &token, true
	}
}

func decodeObject(listed types.Object, encoding types.EncodingType, prefix string) (_ chunking.Object, err error) {
	key := aws.ToString(listed.Key)
	if encoding == types.EncodingTypeUrl {
		if key, err = url.QueryUnescape(key); err != nil {
			return chunking.Object{}, fmt.Errorf("decode key %q: %w", aws.ToString(listed.Key), err)
		}
	}
	relativeKey, hasPrefix := strings.CutPrefix(key, prefix)
	if size := aws.ToInt64(listed.Size); !hasPrefix || size < 0 {
		return chunking.Object{}, fmt.Errorf("the store listed key %q of %d bytes, expected prefix %q and a size", key, size, prefix)
	}
	version := formatVersion(listed.ETag, listed.LastModified)
	return chunking.Object{
		Key: relativeKey, Size: aws.ToInt64(listed.Size), Version: version, IsVersionATime: !strings.HasPrefix(version, `"`), ModifiedAt: aws.ToTime(listed.LastModified),
	}, nil
}

// formatVersion returns the quoted entity tag, or the modification time if the store has no tag.
func formatVersion(entityTag *string, modifiedAt *time.Time) string {
	if tag := strings.Trim(aws.ToString(entityTag), `"`); tag != "" {
		return `"` + tag + `"`
	}
	return aws.ToTime(modifiedAt).UTC().Format(http.TimeFormat)
}

// ReadObject implements chunking.Bucket.
func (b *s3Bucket) ReadObject(ctx context.Context, object chunking.Object, offset int64, data []byte) error {
	return b.readWithRetries(ctx, offset, data, func(ctx context.Context, offset int64, size int) (io.ReadCloser, error) {
		return b.requestRange(ctx, object, offset, size)
	})
}

// requestRange returns size bytes from offset of that version of object.
func (b *s3Bucket) requestRange(ctx context.Context, object chunking.Object, offset int64, size int) (io.ReadCloser, error) {
	byteRange := formatRange(offset, size)
	request := &s3.GetObjectInput{Bucket: &b.name, Key: new(b.resolveKey(object.Key)), Range: new("bytes=" + byteRange)}
	if strings.HasPrefix(object.Version, `"`) {
		request.IfMatch = &object.Version
	}
	var response *s3.GetObjectOutput
	stored, _ := b.headerTimerByKey.LoadOrStore(object.Key, new(headerTimer))
	timer, _ := stored.(*headerTimer)
	err := timer.sendRequest(ctx, "the store", func(ctx context.Context) (err error) {
		response, err = b.client.GetObject(ctx, request)
		return err
	})
	if refusal, isResponse := errors.AsType[*awshttp.ResponseError](err); isResponse {
		switch refusal.HTTPStatusCode() {
		case http.StatusPreconditionFailed, http.StatusRequestedRangeNotSatisfiable:
			return nil, chunking.ErrSourceChanged
		case http.StatusNotFound:
			return nil, fs.ErrNotExist
		case http.StatusForbidden:
			return nil, fmt.Errorf("%w: %w", fs.ErrPermission, err)
		}
	}
	if err != nil {
		return nil, err
	}
	// Some stores ignore If-Match or Range.
	if request.IfMatch == nil {
		response.ETag = nil
	}
	actualRange := cmp.Or(aws.ToString(response.ContentRange), fmt.Sprintf("bytes 0-%d/%d", aws.ToInt64(response.ContentLength)-1, aws.ToInt64(response.ContentLength)))
	switch {
	case formatVersion(response.ETag, response.LastModified) != object.Version, !strings.HasSuffix(actualRange, fmt.Sprint("/", object.Size)):
		err = chunking.ErrSourceChanged
	case !strings.HasPrefix(actualRange, "bytes "+byteRange+"/"):
		err = fmt.Errorf("the store answered a request for bytes %s with %q", byteRange, actualRange)
	default:
		return response.Body, nil
	}
	response.Body.Close()
	return nil, err
}
