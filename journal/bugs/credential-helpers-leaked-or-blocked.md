# A credential helper printed its secret, or blocked `publish`

**Found by.** A tester, which is a model. `57610f4` has both.

**How it showed.** If an AWS `credential_process` printed a notice before its JSON, the error quoted the secret key and the session token.
If a child of a Docker credential helper blocked, `publish --timeout 5s` and SIGTERM took effect only when it ended, after 45 s.

**Cause.** The SDK quotes the output that it cannot parse. oras-go kills only the helper, and then waits for the pipe that its child holds.

**Fix.** Every retrieval of AWS credentials, also a refresh, replaces the errors of that provider, and keeps only an exit status. The read of the Docker store returns when its context ends. The child is not killed.

**Tests.** `TestOutputOfACredentialProcessIsNotQuoted`, `TestCancellationEndsTheWaitForAChildOfACredentialHelper`.

**Cost.** The error no longer says which field is wrong.
