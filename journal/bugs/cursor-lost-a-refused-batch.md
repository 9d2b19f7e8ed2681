# A cursor omitted rows after its session's DDL was refused

**Found by** an independent model tester (clients and connectors).

**Symptom.** A cursor WITH HOLD over 50,000 rows of 1 kB returned about 48,990 without an error, after a `CREATE TABLE` of its session had failed with 54000.

**Cause.** DDL first reads the session's cursors into memory. `HoldableRows` took a batch from the query and was refused its memory before it had stored it. The cursor stayed open.

**Fix.** The batch is stored first, and the memory is reserved before the next read. Any failed read of the query now fails all later ones, since a refusal of the last buffer could lose rows in the same way.
Held rows return their memory as they are fetched, so the DDL succeeds once the rest fits.

**Cost.** One batch can exceed the share. It counts in the session's result memory.

**Test.** `RefusedRowsTest.cursorKeepsItsRowsWhenDdlCannotHoldThem`, which failed before the fix.
