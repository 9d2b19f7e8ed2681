# Drivers' statement caches and small cursors exhausted the heap

**Found by** two independent model testers (clients, and stress).

**Symptom.** A 1 GB node exited when 218 connections had prepared 256 `IN` lists each, when two had prepared 595 long ones, and when five held 1,000 cursors of 100 kB each.

**Cause.** Only their numbers were limited. Each prepared statement retained its syntax tree and plan, and each cursor had its own uncounted 128 kB.

**Fix.** A prepared statement retains its text and description, which are reserved once for each event loop. Trees and plans are only in a cache that evicts by bytes.
All portals and cursors of a session share one reservation. Reserving the plans instead would have refused the default cache of a driver; now 250 such connections fit.

**Cost.** One hash lookup for each execution, and a new parse after an eviction. Neither was timed. A Parse, Bind or DECLARE can get 54000 or 40001.

**Tests.** `SessionMemoryTest.refusesPreparedStatementsBeyondTheShare`, `countsAStatementOfManySessionsOnce` and `refusesSmallCursorsBeyondTheShare` failed before the fix.
