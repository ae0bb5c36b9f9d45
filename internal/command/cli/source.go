package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"strconv"
	"strings"

	"rackswarm/internal/format/chunking"
	"rackswarm/internal/format/secretscan"
	"rackswarm/internal/service/remotesource"
)

// sourceFlags select the files that publish ships.
type sourceFlags struct {
	Exclude         []string `help:"Leave out the files and directories that match, as in .gitignore. Repeatable." placeholder:"GLOB" sep:"none"`
	AllowSecret     []string `help:"Publish the files that match although they hold a private key or credentials. The fleet's own keys are still refused, as far as an archive can be searched. Repeatable." placeholder:"GLOB" sep:"none"`
	AllowIncomplete bool     `help:"Publish despite LFS pointers, unfinished downloads, truncated model files, missing shards or only empty files."`
	SHA256          string   `help:"SHA-256 of the file at an https:// or http:// source, which requires it." name:"sha256" env:"RACKSWARM_SHA256" placeholder:"HEX"`
	PlainHTTP       bool     `help:"Contact an oci:// registry without TLS. One on a loopback address does not need it." name:"plain-http"`
}

func (f sourceFlags) getRemoteOptions() remotesource.Options {
	return remotesource.Options{SHA256: f.SHA256, UsesPlainHTTP: f.PlainHTTP}
}

func (f sourceFlags) validatePatterns() error {
	for flag, patterns := range map[string][]string{"--exclude": f.Exclude, "--allow-secret": f.AllowSecret} {
		for _, pattern := range patterns {
			if err := chunking.ValidatePattern(pattern); err != nil {
				return fmt.Errorf("%s: %w", flag, err)
			}
		}
	}
	return nil
}

// buildListOptions returns options under which no secret can be read.
func (f sourceFlags) buildListOptions(credentialsDirectory string) (chunking.ListOptions, error) {
	strict, err := secretscan.New(credentialsDirectory)
	if err != nil {
		return chunking.ListOptions{}, err
	}
	lenient := strict.AllowSecrets()
	selectScanner := func(path string) *secretscan.Scanner {
		if chunking.MatchPatterns(f.AllowSecret, path) {
			return lenient
		}
		return strict
	}
	return chunking.ListOptions{
		Excludes: f.Exclude, AllowsIncomplete: f.AllowIncomplete, CheckBaseHash: strict.CheckHash,
		CheckRead: func(path string, file io.ReaderAt, offset int64, data []byte) error {
			return selectScanner(path).CheckRead(file, offset, data)
		},
		CheckFile: func(ctx context.Context, path string, file *io.SectionReader) error {
			isTruncated, err := selectScanner(path).InspectFile(ctx, path, file)
			if err == nil && isTruncated {
				return fmt.Errorf("%w: the compressed file is truncated or damaged", chunking.ErrIncomplete)
			}
			return err
		},
		CheckBaseFile: func(ctx context.Context, path string, file *io.SectionReader, isWeights bool) error {
			checkFile := lenient.CheckWholeFile
			if isWeights {
				checkFile = lenient.CheckFile
			}
			// The fleet has the file already, so only a key that is found blocks a fix.
			if err := checkFile(ctx, path, file); !errors.Is(err, secretscan.ErrUnsearchable) {
				return err
			}
			return nil
		},
		CheckLink: func(path, targetPath string) error { return selectScanner(path).CheckName(targetPath) },
	}, nil
}

// redactURLArguments removes the credentials from each URL in args that the usage error err quotes.
func redactURLArguments(err error, args []string) error {
	for _, argument := range args {
		for _, text := range []string{argument, argument[strings.Index(argument, "=")+1:]} { // The second is the value of --flag=VALUE.
			if redacted := remotesource.RedactArgument(text); redacted != text {
				err = errors.New(strings.NewReplacer(strconv.Quote(text), strconv.Quote(redacted), text, redacted).Replace(err.Error()))
			}
		}
	}
	return err
}

// explainSourceError adds the remedy to a refusal of the source.
func explainSourceError(err error) error {
	switch {
	case errors.Is(err, chunking.ErrIncomplete):
		return fmt.Errorf("%w. Use --allow-incomplete to publish it as it is", err)
	case errors.Is(err, secretscan.ErrFleetKey):
		return fmt.Errorf("%w. Keys are never published: move the file, or leave it out with --exclude", err)
	case errors.Is(err, secretscan.ErrUnsearchable):
		return fmt.Errorf("%w. Unpack it, or leave it out with --exclude", err)
	case errors.Is(err, secretscan.ErrSecret):
		return fmt.Errorf("%w. Leave it out with --exclude, or publish it with --allow-secret PATH", err)
	}
	return err
}
