# An isolated node accepted a revoked role over HTTP

Found by an independent model tester.

## How it showed

From the manual: the HTTP port checked a member of `pg_monitor` against the node's own catalog.

## Cause

That was chosen so that a monitor could see an outage.

## Fix

The node confirms its catalog, as for a login, and answers 503 if it cannot. The cluster's password needs no confirmation.

## Cost

One request for each HTTP request of a role. A scraper with a role gets no metrics from a node that reaches no partition.

## Test

`AccessPolicyTest`.
