# Functions, triggers and DO

**Problem.** Ten of 14 public schemas of trackers and similar products define functions: 242 in all, 236 of them in PL/pgSQL. Of their 92 triggers, 63 are `AFTER` triggers.
A KinDB statement reads one snapshot, collects its writes, and is repeated after a conflict, so it had no place for a statement inside it.

## Statements inside a statement

| Option | Result |
|---|---|
| Run the function's statements in the caller's attempt | No new mechanism, but they would not see each other's writes, nor a commit that the caller has waited for. Kept for stable functions, and for queries whose functions only read |
| Give up the caller's retries at the first call, as `setval` does | That needs a global snapshot, which is two rounds to all partitions, for each insert with a trigger. Not built |
| Nest ordinary statements of a block, and undo them when the caller is repeated | Chosen. The buffer's statement numbers and savepoints already gave the visibility and the undo |

Whether a plan needs a block is decided from the bodies' tokens. Finding out during the first attempt would be exact, but would draw each serial value twice.

## Triggers that a cascade reaches

| Option | Result |
|---|---|
| Delete the children first, by nested statements | Their triggers would still see the parent. The usual counter trigger then updates it, and the parent's delete gets 27000 |
| Treat the edge as NO ACTION in the catalog, and let the gateway act | Exact, but `CREATE TRIGGER` would become a change of action, which has to drain the running cascades |
| Expand the cascade into the buffer, and fire afterwards | Chosen. It is exact for `AFTER` triggers and for `BEFORE` triggers without queries. A `BEFORE DELETE` trigger that reads would miss its row's descendants, so it is refused |

A step runs only a trigger whose body matches one token pattern. A general proof that code cannot fail was not attempted.

## What failed

- Variables are typed parameters, but the binder asked the client's list of parameter types for each. Every variable in a select list gave 42P02.
- `ON CONFLICT` locked a row that its own statement had inserted and buffered for a trigger. The lock found it changed by a later statement, and the statement was repeated until it gave 40001.

**Wrong guess.** That `BEFORE` triggers would need all their rows read and locked in advance. Statement numbers hide the nested writes, so the rows stream.

The special form of `DO` for one guarded DDL statement is gone: the general one covers it.

## Found by an independent model tester

| Find | Cause |
|---|---|
| A `BEFORE` trigger stored a value that its column's domain forbids | Domains were tested where the binder assigns a value, which a trigger bypasses |
| After a referential action, an `AFTER` trigger saw an outdated generated column | Only the stored row was computed again |
| A new overload took the calls of a view or default | They store the function's name. Such an overload is now refused |
| `WHERE id = volatile_function()` was called once, as a key | Only `nextval` counted as a volatile slot |
| An action fired no trigger for a row whose primary key the statement had changed | A later change inherits the buffer's mark of a move, and was taken for the move itself |
