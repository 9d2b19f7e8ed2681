# ON CONFLICT missed the writes of its triggers

Found by an independent model tester.

**How it showed.** An upsert of several rows skipped a row whose conflict its trigger had removed, and gave false 21000, 23505 and 27000.

**Cause.** `ConflictFinder` answered from its cache and from all of the statement's own rows, whatever nested statements had done to them.

**Fix.** It reads the newest buffer, drops its cache after a nested write, and consults only the unbuffered rows. DO UPDATE of a row that a trigger wrote gives 21000, as in PostgreSQL.

**Cost.** A key is read again after a nested write.

**Test.** `routines/row_order.test`.
