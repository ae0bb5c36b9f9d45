package cli

import (
	"context"
	"fmt"

	"rackswarm/internal/format/credentials"
)

type certificateRevokeCommand struct {
	operatorFlags
	authorityFlags

	Targets []string `arg:"" help:"Names of holders, or serials as printed by 'certificate issue' and 'certificate show'." name:"name-or-serial"`
	Force   bool     `env:"-" help:"Revoke a certificate even if a tracker or several nodes use it." scoped:""`
}

func (c *certificateRevokeCommand) Run(ctx context.Context, environment *environment) error {
	authority, err := credentials.LoadAuthority(c.Credentials, c.AuthorityKey)
	if err != nil {
		return err
	}
	operatorClient, err := c.newOperator(environment)
	if err != nil {
		return err
	}
	defer operatorClient.Close()
	issued, err := operatorClient.RevokeCertificates(ctx, authority, c.Targets, c.Force)
	if err != nil {
		return err
	}
	serials := credentials.OmitNameSerials(issued.RevokedSerials)
	text := fmt.Sprintf("Revoked in record %s. Revoked certificates in total: %d.\n", issued.State.Position, len(serials))
	return environment.printResult(text, map[string]any{"revoked_serials": serials})
}
