# Repeated updates of one row exceed the limit of a transaction (open)

**Found by** an independent model tester of clients.

**Symptom.** A block that increments a counter in a row of 4 kB gets 54000 at update 2,417 on 512 MB nodes, although its commit would write one row. With 100 kB on 1 GB nodes, 368 updates succeed, as in 0.2.0.

**Cause.** `WriteBuffer` is a log, which retains and counts every replaced version.

**Not fixed.** Counting less than the log retains would exhaust the heap, so versions would have to be dropped. Savepoints and cursors read them, and so do the checks of
`EarlierReferences`, `KeySpan` and `SchemaAdoption`, which cannot be ruled out in advance. Dropping a version that one of those needs could admit a violation, and was not attempted.

**Test.** `SessionMemoryTest.repeatedUpdatesOfOneRowCountOnce` is expected to fail.
