# A function saw the referential actions of its statement's earlier rows

Found by an independent model tester. The forms with `WHERE` were regressions since 0.4.0.

**How it showed.** `DELETE FROM users WHERE NOT has_follower(id)` also deleted a user whose only follower was an earlier row of the statement. PostgreSQL keeps that user.
On a self-referencing table, such a DELETE missed rows or gave 23503 or 27000. An INSERT of a child before its parent gave 23503 if a BEFORE trigger read the table.

**Cause.** A nested statement could see its caller's writes only in the buffer, and buffering runs their actions and checks.

**Fix.** One that neither writes, locks nor newly references those tables gets them from `CallerWrites`, a layer above the buffer. Appending them to the buffer and truncating it afterwards was rejected: it is quadratic, and could undo an expansion that an open cursor needs.

**Cost.** One map entry for each write of the caller, and for each of its entries in a searched index. No account counts them. The round trips of the early checks are gone.

A nested statement that may do so has [another fix](function-that-writes-its-table-saw-early-actions.md).

**Test.** `compatible/routines/caller_writes.test`, `TriggerTest.childPrecedesItsParentBesideATriggerThatReadsTheirTable`.
