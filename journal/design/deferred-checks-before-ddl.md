# Pending deferred checks run before DDL

**Problem.** A block could violate a deferred foreign key and then change the key, so that the commit no longer knew what to check. Two fixes carried the
pending values along: [across a rewrite](../bugs/rewrite-drops-deferred-checks.md), and [across a drop](../bugs/replaced-key-discards-deferred-checks.md) to a `NOT VALID` key between the same columns.
Orphans still committed if the block changed a key column's type, or truncated a table, between the drop and the new key. A check that had already run could also run again, and give a false 23503.

| Option | Result |
|---|---|
| Carry the values through types and table ids too | A `USING` expression cannot convert a value without its row. Each new kind of DDL needs another case |
| Refuse with 55006, as PostgreSQL does | Needs a record of which checks have run, and refuses valid blocks that earlier releases commit |
| Run the checks before the DDL | Chosen. No state, and it refuses only a block that violates the key at that moment |

**Rule.** Before a statement drops a deferred key, or rewrites or truncates either of its tables, the key's pending checks run as a statement of the block.
All those cases remove the key's id from the block's view, so one test finds them. `DroppedKeyChecks`, its savepoint markers and the transferred values are gone.

**Cost.** A block that violates a key, drops it and repairs nothing used to commit, and now gets 23503. PostgreSQL refuses it too. One case is stricter than PostgreSQL:
a rewrite of the parent table while a child's check is pending and violated.

**The wrong guess.** The second fix rejected this rule because it fails blocks that 0.2.0 commits. Keeping those blocks cost two open bugs, one of which committed orphans.

**Tests.** `DroppedKeyCheckTest` crosses 8 violations with 12 statements. `MigrationConstraintTest.deferredCheckRunsBeforeEachRewrite` covers `NOT VALID` keys and `SET CONSTRAINTS`.
