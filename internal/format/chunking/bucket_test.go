package chunking

import (
	"archive/zip"
	"context"
	"fmt"
	"io"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"rackswarm/internal/format/credentials/credentialstest"
	"rackswarm/internal/format/secretscan"
)

// memoryBucket maps keys to their content.
type memoryBucket struct {
	contents     map[string]string
	requestCount atomic.Int64
	// onRead, if set, is called before each read, and may delay it.
	onRead func(ctx context.Context, size int)
}

func (*memoryBucket) String() string { return "s3://memory/" }

func (b *memoryBucket) ListObjects(_ context.Context, visit func(Object) error) error {
	for key, content := range b.contents {
		if err := visit(Object{Key: key, Size: int64(len(content))}); err != nil {
			return err
		}
	}
	return nil
}

func (b *memoryBucket) ReadObject(ctx context.Context, object Object, offset int64, data []byte) error {
	if b.requestCount.Add(1); b.onRead != nil {
		b.onRead(ctx, len(data))
	}
	_, err := strings.NewReader(b.contents[object.Key]).ReadAt(data, offset)
	return err
}

func openBucketSource(t *testing.T, bucket *memoryBucket, options ListOptions) *Source {
	t.Helper()
	listing, err := ListBucket(t.Context(), bucket, options)
	require.NoError(t, err)
	source, err := listing.OpenSource(t.Context(), CutOptions{}, nil)
	require.NoError(t, err)
	return source
}

func TestBucketIsListedLikeItsDownload(t *testing.T) {
	contents := map[string]string{
		"model": "weights", "a/b/config": "{}", "a-b/empty": "", "data/.git/config": "token", "logs/old/1": "", "logs/2": "",
		"mirror/HEAD": "", "mirror/objects/a": "", "mirror/refs/a": "", "only/excluded.tmp": "",
	}
	options := ListOptions{Excludes: []string{"logs/", "*.tmp"}}
	expected := scanDirectory(t, writeTree(t, contents), Options{ListOptions: options})
	contents[""], contents["a/"], contents["a/b"] = "", "", "" // directory markers

	actual := openBucketSource(t, &memoryBucket{contents: contents}, options)
	require.Equal(t, expected.Layout, actual.Layout)
	require.Equal(t, expected.Listing.SkippedPaths, actual.listing.SkippedPaths)
	require.Equal(t, expected.Listing.ExcludedCounts, actual.listing.ExcludedCounts)
}

func TestBucketWithKeysThatAreNoPathsIsRefused(t *testing.T) {
	for _, key := range []string{"../outside", "/absolute", "a//b", "a/./b", "marker/", "model/inner"} {
		_, err := ListBucket(t.Context(), &memoryBucket{contents: map[string]string{"model": "weights", key: "content"}}, ListOptions{})
		require.Error(t, err, key)
	}
}

func FuzzBucketKeys(f *testing.F) {
	f.Add("a/b", "a/")
	f.Add("//", "../")
	f.Fuzz(func(t *testing.T, fileKey, emptyKey string) {
		listing, err := ListBucket(t.Context(), &memoryBucket{contents: map[string]string{fileKey: "content", emptyKey: "", "\x01": "content"}}, ListOptions{AllowsIncomplete: true})
		if err == nil {
			_, err = listing.OpenSource(t.Context(), CutOptions{}, nil)
			require.NoError(t, err, "an accepted listing is a valid layout")
		}
	})
}

// readMargins is a ListOptions.CheckRead that reads all of the context that it may expect in memory.
func readMargins(_ string, file io.ReaderAt, offset int64, data []byte) error {
	_, err := io.Copy(io.Discard, io.NewSectionReader(file, max(offset-ReadMargin, 0), min(offset, ReadMargin)+int64(len(data))+ReadMargin))
	return err
}

func TestConcurrencyFollowsTheLimitOfTheStore(t *testing.T) {
	const blockCount, blockDuration = 64, 50 * time.Millisecond
	contents := map[string]string{"model": strings.Repeat("x", blockCount*bucketBlockSize)}
	measureRead := func(t *testing.T, delayRead func()) (elapsed time.Duration, maxConcurrency int) {
		t.Helper()
		bucket := &memoryBucket{contents: contents}
		reader := openBucketSource(t, bucket, ListOptions{CheckRead: readMargins}).NewReader()
		var mutex sync.Mutex
		concurrency := 0
		addReads := func(count int) {
			mutex.Lock()
			defer mutex.Unlock()
			concurrency += count
			maxConcurrency = max(maxConcurrency, concurrency)
		}
		bucket.onRead = func(context.Context, int) {
			addReads(1)
			defer addReads(-1)
			delayRead()
		}
		bucket.requestCount.Store(0)
		startTime := time.Now()
		reader.DiscardPieces()
		require.NoError(t, reader.Run(t.Context()))
		require.EqualValues(t, blockCount, bucket.requestCount.Load(), "the margins need no request")
		return time.Since(startTime), maxConcurrency
	}
	synctest.Test(t, func(t *testing.T) {
		elapsed, _ := measureRead(t, func() { time.Sleep(time.Second) })
		require.LessOrEqual(t, elapsed, 6*time.Second, "each request has its own limit")

		link := make(chan struct{}, 1)
		elapsed, maxConcurrency := measureRead(t, func() {
			link <- struct{}{}
			time.Sleep(blockDuration)
			<-link
		})
		require.Equal(t, blockCount*blockDuration, elapsed, "the shared link never idles")
		require.LessOrEqual(t, maxConcurrency, 14, "the requests share one limit")
	})
}

func TestStalledSourceFailsWithoutATimeout(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		bucket := &memoryBucket{contents: map[string]string{"model": "weights"}}
		source := openBucketSource(t, bucket, ListOptions{})
		bucket.onRead = func(context.Context, int) { <-t.Context().Done() }
		require.ErrorContains(t, source.NewReader().Run(t.Context()), `"model": the storage of the source has not answered for 2m0s`)
	})
}

func TestHeadersOfACheckpointCostFewRoundTrips(t *testing.T) {
	var encoded strings.Builder
	archive := zip.NewWriter(&encoded)
	for index := range 200 {
		member, err := archive.CreateHeader(&zip.FileHeader{Name: fmt.Sprint("model/data/", index)})
		require.NoError(t, err)
		_, err = member.Write(make([]byte, []int{300_000, 100, 5000}[index%3]))
		require.NoError(t, err)
	}
	require.NoError(t, archive.Close())
	contents := map[string]string{"model.pt": encoded.String()}
	expected := scanDirectory(t, writeTree(t, contents), Options{})
	scanner, err := secretscan.New(credentialstest.NewFleet(t).OperatorDirectory)
	require.NoError(t, err)
	synctest.Test(t, func(t *testing.T) {
		startTime := time.Now()
		actual := openBucketSource(t, &memoryBucket{contents: contents, onRead: func(context.Context, int) { time.Sleep(time.Second) }}, ListOptions{CheckFile: scanner.CheckFile})
		require.Equal(t, expected.Tables, actual.Tables)
		require.LessOrEqual(t, time.Since(startTime), 10*time.Second)
	})
}

func TestStalledRangeReaderFailsSoonAndOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		bucket := &memoryBucket{contents: map[string]string{"model": "weights"}, onRead: func(ctx context.Context, _ int) { <-ctx.Done(); time.Sleep(time.Second) }}
		listing, err := ListBucket(t.Context(), bucket, ListOptions{})
		require.NoError(t, err)
		ctx, cancel := context.WithTimeout(t.Context(), time.Hour)
		defer cancel()
		readRange, startTime := listing.NewRangeReader(ctx), time.Now()
		for range 100 {
			require.Error(t, readRange("model", 0, make([]byte, 1)))
		}
		time.Sleep(2 * time.Second)
		require.Less(t, time.Since(startTime), time.Minute)
	})
}

// datedBucket has one object, whose Version never changes.
type datedBucket struct {
	memoryBucket

	object Object
}

func (b *datedBucket) ListObjects(_ context.Context, visit func(Object) error) error {
	return visit(b.object)
}

func TestOverwriteUnderTheSameVersionIsDetected(t *testing.T) {
	for _, lacksEntityTag := range []bool{false, true} {
		bucket := &datedBucket{object: Object{Key: "model", Size: 3, ModifiedAt: time.Now(), IsVersionATime: lacksEntityTag}}
		bucket.contents = map[string]string{"model": "old"}
		listing, err := ListBucket(t.Context(), bucket, ListOptions{})
		require.NoError(t, err)
		source, err := listing.OpenSource(t.Context(), CutOptions{}, nil)
		require.NoError(t, err)
		reader := source.NewReader()
		require.NoError(t, reader.HashAll(t.Context()))
		if bucket.contents["model"] = "new"; !lacksEntityTag {
			bucket.object.ModifiedAt = bucket.object.ModifiedAt.Add(time.Hour)
		}
		require.ErrorIs(t, reader.CheckUnchanged(t.Context()), ErrSourceChanged)
	}
}

func TestInspectionOfABucketBoundsItsMemory(t *testing.T) {
	var encoded strings.Builder
	archive := zip.NewWriter(&encoded)
	for index := range 1000 {
		member, err := archive.CreateHeader(&zip.FileHeader{Name: fmt.Sprint("model/data/", index)})
		require.NoError(t, err)
		_, err = member.Write(make([]byte, 2100))
		require.NoError(t, err)
	}
	require.NoError(t, archive.Close())
	bucket := &memoryBucket{contents: map[string]string{}}
	for index := range 12 {
		bucket.contents[fmt.Sprint(index, ".pt")] = encoded.String()
	}
	synctest.Test(t, func(t *testing.T) {
		startTime := time.Now()
		openBucketSource(t, bucket, ListOptions{CheckFile: func(context.Context, string, *io.SectionReader) error {
			time.Sleep(time.Second)
			return nil
		}})
		require.Equal(t, 2*time.Second, time.Since(startTime), "12 files with 16 MiB of headers each do not fit at once")
	})
}

// generatedBucket lists a model, and keyCount-1 keys in keyFormat.
type generatedBucket struct {
	memoryBucket

	keyCount  int
	keyFormat string
}

func (b *generatedBucket) ListObjects(_ context.Context, visit func(Object) error) error {
	err := visit(Object{Key: "model", Size: 1})
	for index := 1; index < b.keyCount && err == nil; index++ {
		err = visit(Object{Key: fmt.Sprintf(b.keyFormat, index)})
	}
	return err
}

func TestKeyLimitDoesNotCountImpliedDirectories(t *testing.T) {
	t.Parallel()
	ctx, options := t.Context(), ListOptions{Excludes: []string{"logs/"}}
	listing, err := ListBucket(ctx, &generatedBucket{keyCount: MaxListedKeyCount/4 + 10, keyFormat: "logs/%d/a/b/c"}, options)
	require.NoError(t, err)
	require.Len(t, listing.files, 1)

	_, err = ListBucket(ctx, &generatedBucket{keyCount: MaxListedKeyCount + 1, keyFormat: "logs/%d"}, options)
	require.ErrorContains(t, err, "more than 1000000 keys")
}

// selectedBucket is a Selection, as the source of a URL is.
type selectedBucket struct{ *memoryBucket }

func (selectedBucket) GetStrippedDirectory() string { return "" }

func (b selectedBucket) IsSingleFile() bool { return len(b.contents) == 1 }

func TestPrefixWhoseOnlyObjectIsExcludedIsADirectory(t *testing.T) {
	_, err := ListBucket(t.Context(), &memoryBucket{contents: map[string]string{".keep": "x"}}, ListOptions{Excludes: []string{".keep"}})
	require.NoError(t, err)
}

func TestBucketWhoseOnlyFileIsExcludedIsRefused(t *testing.T) {
	bucket, options := selectedBucket{&memoryBucket{contents: map[string]string{"config.json": "{}"}}}, ListOptions{Excludes: []string{"*.json"}}
	_, err := ListBucket(t.Context(), bucket, options)
	require.ErrorContains(t, err, "is a single file, and is excluded")
	bucket.contents["model"] = "weights"
	_, err = ListBucket(t.Context(), bucket, options)
	require.NoError(t, err)
}
