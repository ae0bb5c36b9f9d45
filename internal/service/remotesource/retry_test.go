package remotesource

import (
	"context"
	"errors"
	"io"
	"net/http"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"rackswarm/internal/format/chunking"
)

func TestRetryPeriod(t *testing.T) {
	errBusy := errors.New("busy")
	for name, test := range map[string]struct {
		failure                  temporaryError
		callDuration, outageTime time.Duration
		timeout                  time.Duration // zero for none
		hasOtherProgress         bool
		expectedText             string
	}{
		"long first attempt":           {callDuration: 65 * time.Second, outageTime: 65 * time.Second},
		"outage":                       {outageTime: 70 * time.Second, timeout: time.Hour, expectedText: "busy"},
		"other requests progress":      {outageTime: 5 * time.Minute, hasOtherProgress: true},
		"stall within the timeout":     {failure: temporaryError{isStall: true}, callDuration: headerTimeout, outageTime: 5 * time.Minute, timeout: time.Hour},
		"stall without a timeout":      {failure: temporaryError{isStall: true}, callDuration: headerTimeout, outageTime: 100 * time.Second},
		"long stall without a timeout": {failure: temporaryError{isStall: true}, callDuration: headerTimeout, outageTime: 3 * time.Minute, expectedText: "busy"},
		"delay within the timeout":     {failure: temporaryError{retryDelay: 5 * time.Minute}, outageTime: 12 * time.Minute, timeout: time.Hour},
		"delay beyond the timeout":     {failure: temporaryError{retryDelay: 5 * time.Minute}, outageTime: time.Second, timeout: time.Minute, expectedText: "retry after 5m0s"},
	} {
		synctest.Test(t, func(t *testing.T) {
			ctx, startTime, source := t.Context(), time.Now(), new(retrier)
			if test.failure.cause = errBusy; test.timeout > 0 {
				var cancel context.CancelFunc
				ctx, cancel = context.WithTimeout(ctx, test.timeout)
				defer cancel()
			}
			// The read passes through package chunking, which has a timeout of its own.
			bucket := newSnapshot("hf://mock")
			require.NoError(t, bucket.addFile(chunking.Object{Key: "config", Size: 1}, func(ctx context.Context, offset int64, data []byte) error {
				return source.readWithRetries(ctx, offset, data, func(context.Context, int64, int) (io.ReadCloser, error) {
					if time.Since(startTime) >= test.outageTime {
						return io.NopCloser(strings.NewReader("x")), nil
					}
					if time.Sleep(test.callDuration); test.hasOtherProgress {
						source.recordProgress()
					}
					return nil, &test.failure
				})
			}))
			listing, err := chunking.ListBucket(ctx, bucket, chunking.ListOptions{})
			require.NoError(t, err)
			if _, err = hashListing(ctx, listing); test.expectedText == "" {
				require.NoError(t, err, name)
			} else {
				require.ErrorContains(t, err, test.expectedText, name)
			}
		})
	}
}

func TestParseRetryDelay(t *testing.T) {
	for expected, header := range map[time.Duration]http.Header{
		0:                {"Retry-After": {"soon"}, "Ratelimit": {`"api";r=5;t=80`}},
		10 * time.Second: {"Retry-After": {"10"}},
		30 * time.Second: {"Retry-After": {testTime.Add(30 * time.Second).Format(http.TimeFormat)}, "Date": {testTime.Format(http.TimeFormat)}},
		80 * time.Second: {"Retry-After": {"1"}, "Ratelimit": {`"api";r=5;t=200, "resolvers";r=0;t=80`}},
	} {
		require.Equal(t, expected, parseRetryDelay(header), header)
	}
}
