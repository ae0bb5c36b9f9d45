package remotesource

import (
	"context"
	"errors"
	"net/http"
	"slices"
	"strings"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"

	"rackswarm/internal/format/chunking"
	"rackswarm/internal/support/parallel"
)

const parentPrefix = "../"

// resolveKey returns the key in the bucket of relativeKey, which may start with parentPrefix for each level above the prefix.
func (b *s3Bucket) resolveKey(relativeKey string) string {
	prefix := b.prefix
	for prefix != "" && strings.HasPrefix(relativeKey, parentPrefix) {
		prefix, relativeKey = prefix[:strings.LastIndex(prefix[:len(prefix)-1], "/")+1], relativeKey[len(parentPrefix):]
	}
	return prefix + relativeKey
}

// ListEnclosingObjects implements chunking.Subtree. A policy may permit only the prefix, so a refusal is no error.
func (b *s3Bucket) ListEnclosingObjects(ctx context.Context, name string) ([]chunking.Object, error) {
	objects := make([]chunking.Object, strings.Count(b.prefix, "/"))
	err := parallel.RunJobs(ctx, len(objects), len(objects), func(_, index int) error {
		relativeKey := strings.Repeat(parentPrefix, index+1) + name
		key := b.resolveKey(relativeKey)
		return b.callDuringOutage(ctx, func() error {
			page, err := b.listPage(ctx, &s3.ListObjectsV2Input{Bucket: &b.name, Prefix: &key, MaxKeys: new(int32(1)), EncodingType: types.EncodingTypeUrl})
			if refusal := findS3Response(err); refusal != nil && refusal.StatusCode >= http.StatusBadRequest && !isTemporaryStatus(refusal.StatusCode) {
				return nil
			}
			if errors.Is(err, errNoListing) && !isTruncatedResponse(err) { // Some stores omit every element of an empty listing.
				return nil
			}
			if err != nil || len(page.Contents) == 0 {
				return err
			}
			if object, err := decodeObject(page.Contents[0], page.EncodingType, key); err == nil && object.Key == "" {
				object.Key = relativeKey
				objects[index] = object
			}
			return nil
		})
	})
	return slices.DeleteFunc(objects, func(object chunking.Object) bool { return object.Key == "" }), err
}
