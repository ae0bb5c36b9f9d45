package remotesource

import (
	"context"
	"errors"
	"fmt"
	"os/exec"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/credentials/processcreds"
	"oras.land/oras-go/v2/registry/remote/auth"
	"oras.land/oras-go/v2/registry/remote/credentials"
)

// redactProcessErrors replaces the errors of a credential_process, which may quote its output.
func redactProcessErrors(provider aws.CredentialsProvider) aws.CredentialsProviderFunc {
	return func(ctx context.Context) (aws.Credentials, error) {
		retrieved, err := provider.Retrieve(ctx)
		if processErr, isProcessErr := errors.AsType[*processcreds.ProviderError](err); isProcessErr {
			err = errors.New("credential_process has not printed valid credentials, expected only a JSON document with Version 1, AccessKeyId, SecretAccessKey and an optional Expiration in RFC 3339")
			if exitErr, hasExited := errors.AsType[*exec.ExitError](processErr.Err); hasExited {
				err = fmt.Errorf("credential_process has failed: %w", exitErr)
			}
		}
		return retrieved, err
	}
}

// newDockerCredentialFunc reads store. It returns when its context ends, although store waits for every process that has inherited the output of a helper.
func newDockerCredentialFunc(store credentials.Store) auth.CredentialFunc {
	return func(ctx context.Context, host string) (auth.Credential, error) {
		result := make(chan *auth.Credential, 1)
		go func() {
			defer close(result)
			if credential, err := credentials.Credential(store)(ctx, host); err == nil { // An error may quote the stored value.
				result <- &credential
			}
		}()
		select {
		case credential := <-result:
			if credential != nil {
				return *credential, nil
			}
		case <-ctx.Done():
		}
		if ctx.Err() != nil {
			return auth.EmptyCredential, fmt.Errorf("the credential helper for %s has not answered: %w", host, context.Cause(ctx))
		}
		return auth.EmptyCredential, fmt.Errorf("the entry for %s in the Docker configuration is invalid, or its credential helper has failed", host)
	}
}
