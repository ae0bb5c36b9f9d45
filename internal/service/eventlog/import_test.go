package eventlog

import (
	"fmt"
	"hash/crc32"
	"testing"

	"github.com/stretchr/testify/require"
	"go.uber.org/goleak"

	"rackswarm/internal/core/events"
)

func TestMain(m *testing.M) { goleak.VerifyTestMain(m) }

func formatLines(lines ...string) (content []byte) {
	for _, line := range lines {
		content = fmt.Appendf(content, "%08x %s\n", crc32.ChecksumIEEE([]byte(line)), line)
	}
	return content
}

func TestImportKeepsEventsAndDeliveriesAndSkipsDamagedLines(t *testing.T) {
	content := formatLines(`{"format_version":1}`, `{"event":{"id":"1"}}`, `{"delivered_id":"1"}`)
	content = append(content, `00000000 {"event":{"id":"2","previous_id":"1"}}`+"\n"...)
	log, damagedCount, err := decodeImportedLog(append(content, formatLines(`{"event":{"id":"3","previous_id":"2"}}`)...))
	require.NoError(t, err)
	require.Equal(t, 1, damagedCount)
	gap, undelivered := log.FindUndelivered("")
	require.Equal(t, []string{"gap-3", "3"}, []string{gap.ID, undelivered.ID})

	_, _, err = decodeImportedLog(formatLines(`{"format_version":2}`))
	require.ErrorContains(t, err, "format version is 2")
}

func FuzzImportLog(f *testing.F) {
	f.Add(`{"event":{"id":"1","type":"command","previous_id":"1"}}`, formatLines(`{"delivered_id":"1"}`))
	f.Fuzz(func(t *testing.T, line string, suffix []byte) {
		if log, _, err := decodeImportedLog(append(formatLines(line), suffix...)); err == nil {
			_, err := events.DecodeLog(log.Encode())
			require.NoError(t, err)
		}
	})
}
