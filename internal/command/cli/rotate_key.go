package cli

import (
	"context"
	"fmt"

	"rackswarm/internal/command/operator"
	"rackswarm/internal/format/credentials"
	"rackswarm/internal/format/record"
)

// rotationFlags are embedded by the commands that can rotate the signing key.
type rotationFlags struct {
	operatorFlags
	authorityFlags
	lifetimeFlags
}

// runRotation calls rotate, and then prints the new certificate.
func (f rotationFlags) runRotation(ctx context.Context, environment *environment, rotate func(*operator.Operator, *operator.KeyRotation) error) error {
	authority, err := credentials.LoadAuthority(f.Credentials, f.AuthorityKey)
	if err != nil {
		return err
	}
	loaded, err := credentials.LoadIgnoringExpiry(f.Credentials) // the expired certificate is never presented
	if err != nil {
		return err
	}
	key, err := loaded.GetSigningKey()
	if err != nil {
		return err
	}
	if err := credentials.CheckReplaceable(f.Credentials); err != nil {
		return fmt.Errorf("%w: cannot store a new key: %w", operator.ErrUnchanged, err)
	}
	operatorClient, err := operator.NewAuthorityOperator(operator.Config{Trackers: f.Tracker, Progress: environment.stderr}, authority)
	if err != nil {
		return err
	}
	defer operatorClient.Close()
	environment.operators = append(environment.operators, operatorClient)
	rotation := &operator.KeyRotation{Authority: authority, Subject: key.Identity, Directory: f.Credentials, Lifetime: f.LifetimeDays.toDuration()}
	if err := rotate(operatorClient, rotation); err != nil {
		operatorClient.RestoreKey(ctx, rotation)
		return err
	}
	certificate := newCertificateResult(f.Credentials, loaded.GetIdentity())
	return environment.printResult(certificate.formatLine(), certificate)
}

type rotateKeyCommand struct{ rotationFlags }

func (c *rotateKeyCommand) Run(ctx context.Context, environment *environment) error {
	var issued *record.Record
	var active *record.Release
	if err := c.runRotation(ctx, environment, func(operatorClient *operator.Operator, rotation *operator.KeyRotation) (err error) {
		if issued, err = operatorClient.RotateKey(ctx, rotation); err == nil {
			active = operatorClient.FindActiveRelease(ctx, issued)
		}
		return err
	}); err != nil {
		return err
	}
	fmt.Fprintf(environment.stdout, "Record %s revokes every earlier signing key. Issue new credentials to any other operators.\n", issued.State.Position)
	if active != nil {
		fmt.Fprintf(environment.stdout, "Release %q stays active. If an earlier key was stolen, check `rackswarm releases`.\n", active.Name)
	}
	return nil
}
