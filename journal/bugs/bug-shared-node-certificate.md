# No trusted machine can be revoked

Status: fixed

Recorded as a cost of [the design of the control RPCs](../control-rpc.md#one-certificate), by a model.

## Cause

`Credentials.createCredentials` certified one key pair, which all trusted machines shared, and discarded the authority's private key. They also shared the master key, so separate certificates alone would not have protected stored data from a compromised machine.

## Fix

[A certificate for each node](../node-certificates.md), and [key rotation](../key-rotation.md).

## Test

`CallAuthorizationTest`, `NodeCommandTest` and `NodeRevocationIT` replace the expected failure in `NodeCertificateTest`, which only counted certified keys.
