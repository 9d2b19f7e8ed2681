# A node that was behind accepted an old password

Listed by a model's review of the docs and the journal, which described it as a limit. A node that was cut off let a role log in
with a password that had been changed.

## Cause

The login read the role from the node's unconfirmed catalog.

## Fix

The node confirms its catalog before it selects the verifier. If it cannot, a role gets 57P03, on which libpq tries its next host.
A name that is no role waits at most 1 s and then uses the cluster's password, which is not in the catalog, so an administrator
still gets in during an outage.

Cost: one request for each login. Roles cannot log in to a node that reaches no partition.

## Test

`StaleCatalogTest.loginWaitsForAChangedPassword` and two cases of `StartupProtocolTest`. They use the new step, so they could not run before the fix. On three real nodes, one of them paused during each change, the old password
was refused and the new one accepted, three times each. Release 0.2.0 refused both in that run.
