# No trusted machine can be revoked

Status: open

Recorded as a cost of [the design of the control RPCs](control-rpc.md#one-certificate), by a model.

## Cause

`Credentials.createCredentials` certifies one key pair, which all trusted machines share, and discards the authority's private key. They also share the master key, so separate certificates alone would not protect stored data from a compromised machine. No fix was attempted.

## Test

`NodeCertificateTest.certifiesASeparateKeyForEachMachine` is expected to fail. Without the annotation it found 1 certified key for 2 host names. It checks only this precondition of a revocation, because no revocation API exists.
