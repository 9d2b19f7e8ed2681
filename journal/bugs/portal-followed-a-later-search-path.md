# A bound statement followed a later search_path

Found by an independent model tester (connectors). After `SET search_path` between Bind and Execute, a `DELETE` or a locking query
acted on the table of the new path.

## Cause

A portal resolved its names when it ran, in the session's current scope.

## Fix

A portal keeps the scope of its Bind. Cost: one reference for each portal.

## Test

`PortalTest.portalResolvesNamesByTheSearchPathOfItsBind`, which failed before the fix.
