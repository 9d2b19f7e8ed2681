# TLS between nodes

## Problem

Nodes proved the cluster secret when they connected, and then sent rows in clear text. Encryption should not add a
certificate authority to what an operator must run, and a running cluster must be able to turn it on.

## Options

None of the rejected options was built or timed.

| Option | Verdict |
|---|---|
| Mutual TLS with a cluster's own authority | A second credential beside the secret, and every administrative command needs a certificate |
| TLS with the secret as a pre-shared key | The JDK has no API for external pre-shared keys |
| A key pair derived from the secret | The JDK cannot create certificates, and anyone who connects receives a public key to test guesses against |
| Our own record encryption after the handshake | Handwritten cryptography, without forward secrecy |
| TLS with any certificate, and the existing proofs extended over the session's exported key (RFC 9266) | Chosen. JDK 25 added the exporter |

The accepting side's challenge says whether TLS follows, so commands need no option and nodes can change one at a time.
Removing that flag in transit gains nothing: the accepting side includes its binding in the proof that it expects.

## Changing secrets

Storing the password in the catalog would allow `ALTER ROLE`, but a node needs its secrets before it has joined, and the
HTTP port must work while the cluster does not. So both secrets are files that are read again every second, and each
line is accepted. SCRAM sends the salt before the client's proof, so all passwords share one salt.
