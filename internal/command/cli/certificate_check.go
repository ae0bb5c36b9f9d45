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
	Tracker addressList `help:"Tracker at which to check for revocations, and that a key rotation has not replaced an operator's key. Repeatable." placeholder:"HOST:PORT"`
	Offline bool        `help:"Certify an operator's key without that check, as before the first tracker runs."`
}

// listRevokedSerials returns those of the authority's directory and, if it can, of the fleet, to which another copy of that directory may have added.
func (f keyCheckFlags) listRevokedSerials(ctx context.Context, environment *environment, authority *credentials.Authority) ([]string, error) {
	serials, err := authority.ListRevokedSerials()
	if err != nil || f.Offline || len(f.Tracker) == 0 {
		return serials, err
	}
	operatorClient, err := operator.NewAuthorityOperator(operator.Config{Trackers: f.Tracker, Progress: environment.stderr}, authority)
	if err != nil {
		return nil, err
	}
	defer operatorClient.Close()
	fleetSerials, err := operatorClient.ListRevokedSerials(ctx)
	if err != nil { // Trackers whose certificates have expired need this command.
		environment.warnf("only the revocations in %s are checked: %v", credentials.RevocationListFile, err)
	}
	return append(serials, fleetSerials...), nil
}

// checkSigningKey returns an error if the fleet may refuse a new certificate for subject. That needs
// the trackers: a backup of issuerDirectory from before a key rotation equals the directory of a new fleet.
func (f keyCheckFlags) checkSigningKey(ctx context.Context, environment *environment, authority *credentials.Authority, issuerDirectory string,
	subject credentials.Identity,
) error {
	if !subject.CanSign() {
		return nil
	}
	if issuer, err := credentials.LoadIgnoringExpiry(issuerDirectory); err == nil && issuer.GetIdentity().Generation > subject.Generation {
		return fmt.Errorf("a key rotation has replaced generation %d by %d; issue new credentials with `rackswarm certificate issue --%s`",
			subject.Generation, issuer.GetIdentity().Generation, subject.Role)
	}
	if f.Offline {
		environment.warnf("--offline: the fleet refuses key generation %d if a key rotation has replaced it", subject.Generation)
		return nil
	}
	switch err := f.queryTrackers(ctx, environment, authority, subject); {
	case err == nil:
		return nil
	case errors.Is(err, credentials.ErrRevoked):
		return fmt.Errorf("%w; use the credentials of the last key rotation, or run `rackswarm rotate-key`", err)
	default:
		return fmt.Errorf("cannot check that no key rotation has replaced generation %d: %w; if none has, as in a new fleet, pass --offline", subject.Generation, err)
	}
}

func (f keyCheckFlags) queryTrackers(ctx context.Context, environment *environment, authority *credentials.Authority, subject credentials.Identity) error {
	if len(f.Tracker) == 0 {
		return errors.New("--tracker is not set")
	}
	operatorClient, err := operator.NewAuthorityOperator(operator.Config{Trackers: f.Tracker, Progress: environment.stderr}, authority)
	if err != nil {
		return err
	}
	defer operatorClient.Close()
	return operatorClient.CheckSigningKey(ctx, subject)
}
