package cli

import (
	"errors"
	"fmt"

	"rackswarm/internal/format/chunking"
	"rackswarm/internal/format/credentials"
)

// sourceFlags select the files that publish ships.
type sourceFlags struct {
	Exclude         []string `help:"Leave out the files and directories that match, as in .gitignore. Repeatable." placeholder:"GLOB" sep:"none"`
	AllowIncomplete bool     `help:"Publish despite LFS pointers, unfinished downloads, truncated model files, missing shards or only empty files."`
}

func (f sourceFlags) validateExcludes() error {
	for _, pattern := range f.Exclude {
		if err := chunking.ValidateExclude(pattern); err != nil {
			return fmt.Errorf("--exclude: %w", err)
		}
	}
	return nil
}

// buildListOptions returns options under which no private key of the fleet can be read.
func (f sourceFlags) buildListOptions(credentialsDirectory string) (chunking.ListOptions, error) {
	scanner, err := credentials.NewKeyScanner(credentialsDirectory)
	if err != nil {
		return chunking.ListOptions{}, err
	}
	return chunking.ListOptions{
		Excludes: f.Exclude, AllowsIncomplete: f.AllowIncomplete,
		CheckRead: scanner.CheckRead, CheckFile: scanner.CheckEncoded, CheckBaseHash: scanner.CheckHash,
	}, nil
}

// explainSourceError adds the remedy to a refusal of the source.
func explainSourceError(err error) error {
	switch {
	case errors.Is(err, chunking.ErrIncomplete):
		return fmt.Errorf("%w. Use --allow-incomplete to publish it as it is", err)
	case errors.Is(err, credentials.ErrPrivateKey):
		return fmt.Errorf("%w. Keys are never published: move the file, or leave it out with --exclude", err)
	}
	return err
}
