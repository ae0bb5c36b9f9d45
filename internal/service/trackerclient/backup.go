package trackerclient

import (
	"context"
	"fmt"
	"io"
	"time"

	"rackswarm/internal/core/consensus"
	"rackswarm/internal/format/record"
	"rackswarm/internal/format/trackerpb"
)

// Backup is the state of a tracker group at one instant.
type Backup struct {
	// Encoded is the content of a backup file.
	Encoded []byte
	Newest  *record.Record
}

// DecodeBackup verifies the content of a backup file.
func (c *Client) DecodeBackup(encoded []byte) (*Backup, error) {
	state, err := consensus.DecodeBackup(encoded, func(envelope []byte) (*record.Record, error) { return c.getVerifier().Verify(envelope) })
	if err != nil {
		return nil, err
	}
	return &Backup{Encoded: encoded, Newest: state.Head}, nil
}

// FetchBackup returns a backup that includes every command that was confirmed before the call.
func (c *Client) FetchBackup(ctx context.Context) (*Backup, error) {
	head, err := c.GetWritableHead(ctx, HeadOptions{IsConfirmed: true, NeedsGroup: true})
	if err != nil {
		return nil, err
	}
	if err := c.CheckSingleHistory(ctx, head); err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, backupTimeout)
	defer cancel()
	body, err := c.dialer.OpenResponse(ctx, head.address, trackerpb.PathBackup)
	if err != nil {
		return nil, fmt.Errorf("tracker %s: %w", head.address, err)
	}
	defer body.Close()
	encoded, err := io.ReadAll(io.LimitReader(body, trackerpb.MaxMessageSize))
	if err != nil {
		return nil, fmt.Errorf("read the backup from tracker %s: %w", head.address, err)
	}
	return c.DecodeBackup(encoded)
}

const backupTimeout = 2 * time.Minute

// SubmitRecovery is SubmitRecord for a record that recovers the group, which then starts with the state of backup.
func (c *Client) SubmitRecovery(ctx context.Context, parent, child *record.Record, backup *Backup, timeout time.Duration) (*Receipt, error) {
	return c.submitRecord(ctx, parent, child, timeout, &trackerpb.SubmitRequest{Backup: backup.Encoded})
}
