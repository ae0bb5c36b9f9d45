package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"strings"
	"time"
	"unicode"

	"rackswarm/internal/format/credentials"
	"rackswarm/internal/format/record"
)

// maxLifetimeDays keeps a certificate within the lifetime of a new authority.
const maxLifetimeDays = 36500

type certificateCommand struct {
	Issue  certificateIssueCommand  `cmd:"" help:"Write a credentials directory for each named node, operator, publisher or viewer."`
	Renew  certificateRenewCommand  `cmd:"" help:"Replace the key and certificate in credentials directories."`
	Revoke certificateRevokeCommand `cmd:"" help:"Make the fleet refuse certificates, permanently."`
	Show   certificateShowCommand   `cmd:"" help:"Describe the certificate in a credentials directory."`
}

// authorityFlags are embedded, beside credentialsFlags, by commands that use the authority key.
type authorityFlags struct {
	AuthorityKey string `help:"Authority key, if it was moved out of the operator directory." placeholder:"FILE"`
}

// lifetimeFlags are embedded by commands that issue certificates.
type lifetimeFlags struct {
	LifetimeDays dayCount `default:"1825" help:"Days until the new certificate expires." placeholder:"DAYS"`
}

type dayCount int

// Validate is called by kong after it has applied the flag.
func (d dayCount) Validate() error {
	if d < 1 || d > maxLifetimeDays {
		return fmt.Errorf("%d days: expected 1 to %d", d, maxLifetimeDays)
	}
	return nil
}

func (d dayCount) toDuration() time.Duration { return time.Duration(d) * 24 * time.Hour }

type certificateIssueCommand struct {
	credentialsFlags
	authorityFlags
	lifetimeFlags
	keyCheckFlags
	jsonFlags

	Names     []string    `arg:"" help:"Node names, as given to --node-name; or any names, with a role such as --operator." name:"name"`
	OutputDir string      `help:"Directory in which to create one subdirectory per name." placeholder:"DIR" required:""`
	Operator  bool        `env:"-" help:"Issue operator credentials, which can publish but cannot issue certificates." xor:"role"`
	Publisher bool        `env:"-" help:"Issue publisher credentials, which can change only the releases of --channel." xor:"role"`
	Channel   channelName `env:"-" help:"Channel of --publisher." placeholder:"NAME" scoped:"" single:""`
	Viewer    bool        `env:"-" help:"Issue viewer credentials, which can only run status, releases, report and events, and list the trackers." xor:"role"`

	Downloader bool `env:"-" help:"Issue downloader credentials, which can run pull and the commands of a viewer." xor:"role"`
}

// Validate is called by kong after parsing.
func (c *certificateIssueCommand) Validate() error {
	if c.Publisher != (c.Channel != "") {
		return errors.New("--publisher and --channel must be used together")
	}
	for _, name := range c.Names {
		if !filepath.IsLocal(name) || name == "." || strings.Contains(name, "/") || strings.ContainsFunc(name, unicode.IsControl) {
			return fmt.Errorf("name %q cannot be used as a directory name", name)
		}
	}
	return nil
}

func (c *certificateIssueCommand) Run(ctx context.Context, environment *environment) error {
	authority, err := credentials.LoadAuthority(c.Credentials, c.AuthorityKey)
	if err != nil {
		return err
	}
	subject := credentials.Identity{Role: credentials.RoleNode}
	if c.Downloader {
		subject.Role = credentials.RoleDownloader
	}
	if c.Viewer {
		subject.Role = credentials.RoleViewer
	}
	if c.Operator || c.Publisher {
		issuer, err := credentials.LoadIgnoringExpiry(c.Credentials)
		if err != nil {
			return err
		}
		key, err := issuer.GetSigningKey()
		if err != nil {
			return err
		}
		subject = credentials.Identity{Role: credentials.RoleOperator, Generation: key.Identity.Generation, KeyID: key.Identity.KeyID}
		if c.Publisher {
			subject.Role, subject.Channel = credentials.RolePublisher, string(c.Channel)
		}
		if err := c.checkSigningKey(ctx, environment, authority, c.Credentials, subject); err != nil {
			return err
		}
	}
	revokedSerials, err := c.listRevokedSerials(ctx, environment, authority)
	if err != nil {
		return err
	}
	var written certificateList
	for _, subject.Name = range c.Names {
		directory := filepath.Join(c.OutputDir, subject.Name)
		issued, err := authority.WriteDirectory(directory, subject.WithUnrevokedName(revokedSerials), c.LifetimeDays.toDuration())
		if err == nil {
			err = written.addCertificate(environment, authority, directory, issued)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

type certificateRenewCommand struct {
	credentialsFlags
	authorityFlags
	lifetimeFlags
	keyCheckFlags
	jsonFlags

	Directories []string `arg:"" help:"Credentials directories to renew in place." name:"dir"`
	Readmit     bool     `env:"-" help:"Also renew a revoked certificate, which gives its holder access again." scoped:""`
}

func (c *certificateRenewCommand) Run(ctx context.Context, environment *environment) error {
	authority, err := credentials.LoadAuthority(c.Credentials, c.AuthorityKey)
	if err != nil {
		return err
	}
	revokedSerials, err := c.listRevokedSerials(ctx, environment, authority)
	if err != nil {
		return err
	}
	var written certificateList
	renewDirectory := func(directory string) error {
		expiring, err := credentials.LoadIgnoringExpiry(directory)
		if err != nil {
			return err
		}
		subject := expiring.GetIdentity()
		if subject.IsListed(revokedSerials) {
			if !c.Readmit {
				return fmt.Errorf("renew %s: %w; pass --readmit to give its holder access again", directory, credentials.ErrRevoked)
			}
			subject = subject.WithUnrevokedName(revokedSerials)
		} else if time.Now().After(subject.ExpiresAt) && credentials.MayLackRevocations(record.MergeNames(revokedSerials)) && !c.Readmit {
			return fmt.Errorf("renew %s: it has expired, and the full revocation list no longer shows whether it was revoked; pass --readmit if it was not", directory)
		}
		if err := c.checkSigningKey(ctx, environment, authority, c.Credentials, subject); err != nil {
			return fmt.Errorf("renew %s: %w", directory, err)
		}
		// The replaced certificate stays valid, and the log lacks it if another directory or an earlier version issued it.
		// addCertificate reports a log that cannot be written.
		_ = authority.LogCertificate(directory)
		renewed, err := authority.ReplaceIdentity(directory, subject, c.LifetimeDays.toDuration())
		if err != nil {
			return err
		}
		return written.addCertificate(environment, authority, directory, renewed)
	}
	// A failure skips no later directory: the check of an operator's key fails until expired trackers have their new certificate.
	var failures []error
	for _, directory := range c.Directories {
		if failures = append(failures, renewDirectory(directory)); ctx.Err() != nil {
			return ctx.Err()
		}
	}
	return errors.Join(failures...)
}

type certificateShowCommand struct {
	Directory string `arg:"" help:"Credentials directory." name:"dir"`

	jsonFlags
}

func (c *certificateShowCommand) Run(_ context.Context, environment *environment) error {
	loaded, err := credentials.LoadIgnoringExpiry(c.Directory)
	if err != nil {
		return err
	}
	result := newCertificateResult(c.Directory, loaded.GetIdentity())
	result.FleetID = loaded.GetFleetID()
	return environment.printResult(fmt.Sprintf("Fleet %s\n%s", result.FleetID, result.formatLine()), result)
}

// certificateResult describes the certificate in a credentials directory.
type certificateResult struct {
	FleetID       string           `json:"fleet_id,omitempty"`
	Directory     string           `json:"directory"`
	Role          credentials.Role `json:"role"`
	Name          string           `json:"name"`
	Channel       string           `json:"channel,omitempty"`
	KeyGeneration uint64           `json:"key_generation"`
	Serial        string           `json:"serial"`
	ExpiresAt     time.Time        `json:"expires_at"`
	IsNearExpiry  bool             `json:"is_near_expiry"`
}

func newCertificateResult(directory string, identity credentials.Identity) certificateResult {
	return certificateResult{
		Directory: directory, Role: identity.Role, Name: identity.Name, Channel: identity.Channel, KeyGeneration: identity.Generation,
		Serial: identity.Serial, ExpiresAt: identity.ExpiresAt, IsNearExpiry: credentials.IsNearExpiry(identity.ExpiresAt, time.Now()),
	}
}

func (c certificateResult) formatLine() string {
	holder := fmt.Sprintf("%s %s", c.Role, cmp.Or(c.Name, "(any name)"))
	if c.Role == credentials.RoleOperator {
		holder = fmt.Sprintf("%s, key generation %d", strings.TrimSpace("operator "+c.Name), c.KeyGeneration)
	}
	if c.Role == credentials.RolePublisher {
		holder += fmt.Sprintf(" of channel %s, key generation %d", c.Channel, c.KeyGeneration)
	}
	warning := ""
	if c.IsNearExpiry {
		warning = " (due for renewal)"
	}
	return fmt.Sprintf("%s: %s, serial %s, expires %s%s\n", c.Directory, holder, c.Serial, c.ExpiresAt.Format(time.DateOnly), warning)
}

// certificateList is the result of a command that writes certificates. After a
// failure it lists those that were written.
type certificateList struct {
	Certificates []certificateResult `json:"certificates"`
}

func (l *certificateList) addCertificate(environment *environment, authority *credentials.Authority, directory string, identity credentials.Identity) error {
	if err := authority.LogCertificate(directory); err != nil {
		environment.warnf("keep serial %s, which `certificate revoke` cannot find by name: %v", identity.Serial, err)
	}
	added := newCertificateResult(directory, identity)
	l.Certificates = append(l.Certificates, added)
	return environment.printResult(added.formatLine(), l)
}
