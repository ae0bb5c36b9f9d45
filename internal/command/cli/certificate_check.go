package cli

import (
	"context"
	"errors"
	"fmt"

	"rackswarm/internal/command/operator"
	"rackswarm/internal/format/credentials"
)

// keyCheckFlags are embedded by the commands that certify an operator's key generation again.
type keyCheckFlags struct {
	Tracker addressList `help:"Tracker at which to check that a key rotation has not replaced an operator's key. Repeatable." placeholder:"HOST:PORT"`
}

// checkSigningKey returns an error if the fleet would refuse a new certificate for subject,
// as far as the credentials in issuerDirectory and the trackers show.
func (f keyCheckFlags) checkSigningKey(ctx context.Context, environment *environment, authority *credentials.Authority, issuerDirectory string,
	subject credentials.Identity,
) error {
	if !subject.IsOperator() {
		return nil
	}
	if issuer, err := credentials.LoadIgnoringExpiry(issuerDirectory); err == nil && issuer.GetIdentity().Generation > subject.Generation {
		return fmt.Errorf("a key rotation has replaced generation %d by %d; issue new credentials with `rackswarm certificate issue --operator`",
			subject.Generation, issuer.GetIdentity().Generation)
	}
	if len(f.Tracker) == 0 {
		environment.warnf("the fleet refuses key generation %d if a later key rotation has replaced it; pass --tracker to check that", subject.Generation)
		return nil
	}
	operatorClient, err := operator.NewAuthorityOperator(operator.Config{Trackers: f.Tracker, Progress: environment.stderr}, authority)
	if err != nil {
		return err
	}
	defer operatorClient.Close()
	if err := operatorClient.CheckSigningKey(ctx, subject); errors.Is(err, credentials.ErrRevoked) {
		return fmt.Errorf("%w; use the credentials of the last key rotation, or run `rackswarm rotate-key`", err)
	} else if err != nil { // the trackers' own certificates may have expired
		environment.warnf("cannot check that key generation %d is the fleet's: %v", subject.Generation, err)
	}
	return ctx.Err()
}
