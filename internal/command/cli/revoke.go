package cli

import (
	"context"
	"fmt"

	"rackswarm/internal/format/credentials"
)

type certificateRevokeCommand struct {
	operatorFlags
	authorityFlags

	Serials []string `arg:"" help:"Serial numbers, as printed by 'certificate issue' and 'certificate show'." name:"serial"`
	Force   bool     `env:"-" help:"Revoke a certificate even if a tracker or several nodes use it." scoped:""`
}

// Validate is called by kong after parsing. It normalizes the serials.
func (c *certificateRevokeCommand) Validate() (err error) {
	for index, text := range c.Serials {
		if c.Serials[index], err = credentials.NormalizeSerial(text); err != nil {
			return err
		}
	}
	return nil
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
	issued, err := operatorClient.RevokeCertificates(ctx, authority, c.Serials, c.Force)
	if err != nil {
		return err
	}
	text := fmt.Sprintf("Revoked in record %s. Revoked certificates in total: %d.\n", issued.State.Position, len(issued.RevokedSerials))
	return environment.printResult(text, map[string]any{"revoked_serials": issued.RevokedSerials})
}
