package cli

import (
	"context"
	"fmt"

	"rackswarm/internal/command/operator"
	"rackswarm/internal/format/credentials"
	"rackswarm/internal/format/record"
)

type rotateKeyCommand struct {
	operatorFlags
	authorityFlags
	lifetimeFlags
}

func (c *rotateKeyCommand) Run(ctx context.Context, environment *environment) error {
	authority, err := credentials.LoadAuthority(c.Credentials, c.AuthorityKey)
	if err != nil {
		return err
	}
	loaded, err := credentials.LoadIgnoringExpiry(c.Credentials) // the expired certificate is never presented
	if err != nil {
		return err
	}
	key, err := loaded.GetSigningKey()
	if err != nil {
		return err
	}
	operatorClient, err := operator.NewAuthorityOperator(operator.Config{Trackers: c.Tracker, Progress: environment.stderr}, authority)
	if err != nil {
		return err
	}
	defer operatorClient.Close()
	issued, err := operatorClient.RotateKey(ctx, authority, key.Identity, c.Credentials, c.LifetimeDays.toDuration())
	if err != nil {
		return err
	}
	certificate := newCertificateResult(c.Credentials, loaded.GetIdentity())
	if err := environment.printResult(certificate.formatLine(), certificate); err != nil {
		return err
	}
	fmt.Fprintf(environment.stdout, "Record %s revokes every earlier signing key. Issue new credentials to any other operators.\n", issued.State.Position)
	if active := issued.State.GetChannel(record.DefaultChannel).Active; active != nil {
		fmt.Fprintf(environment.stdout, "Release %q stays active. If an earlier key was stolen, check `rackswarm releases`.\n", active.Name)
	}
	return nil
}
