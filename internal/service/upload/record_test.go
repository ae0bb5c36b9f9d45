package upload

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"rackswarm/internal/format/record"
)

func TestOriginTakesNoRecordFromAnOperator(t *testing.T) {
	origin := startOrigin(t, &memoryBackend{}, t.TempDir())
	signed, err := record.Sign(origin.fleet.Operator, record.State{Position: record.Position{Sequence: 1}, Action: record.ActionConfirm})
	require.NoError(t, err)
	ctx, cancel := context.WithTimeout(t.Context(), time.Second)
	defer cancel()
	require.Error(t, origin.dialClient(t).AddRecord(ctx, signed))
	require.Nil(t, origin.config.Ledger.GetNewest())

	_, err = origin.config.Ledger.Accept(signed.Envelope) // as from a tracker
	require.NoError(t, err)
	require.NoError(t, origin.dialClient(t).AddRecord(t.Context(), signed))
}
