# A node's cached sequence values outlived setval

Found by an independent model tester (recorded histories, and schema changes). After `CACHE 1`, `setval(1000)` and `CACHE 100`,
another node returned 2. A new session did so after `setval` alone, and cached values passed a narrowed bound.

## Cause

Only the node that ran `setval` discarded its block.

## Fix

Before a session's first `nextval` under each catalog version, the node compares the generation of its block with that of the
counter. So only a session that could have cached values of its own in PostgreSQL still gets old ones. A check in every statement
would cost the request that the cache exists to save.

Cost: one request for each session, cached sequence and catalog version.

## Test

`CachedSequenceTest`, whose three cases of cached values failed before the fix.
