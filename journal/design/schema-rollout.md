# Schema changes: one table of phases, one round per version

## Deriving versions

ALTER TABLE can combine any actions, and each needs its own sequence of states. A state machine per
kind of change would have needed rules for every combination. Instead the SQL layer supplies only the
target catalog. Fixed phases give each changed element a state, and adjacent phases with equal
catalogs merge. CREATE TABLE comes out as one version and ADD FOREIGN KEY as five, with no special
cases, and a rollback is the same list backwards.

An action change has three causes: a replaced constraint, the removal of the older twin, and NOT NULL
on a SET NULL column. None is detected as such. One pass compares what deletes do on each edge in two
adjacent versions and inserts the I16 version, so the rollback of SET NOT NULL gets it as well.

TRUNCATE as a single switch of ids would have lost writes: a gateway on the old version can commit to
the old storage after a reader has seen the new one empty. That needed a read-only table state.

## Rounds

Install, close, drain and retire as separate rounds are three replicated writes per partition and
version. One request does them all: `Fence(n-1, n, n)` installs n, closes n-1, retires n-2, and is
answered when n-1 has drained. Closing before every gateway has n only makes those refresh. Only the
last version needs a second round. The separate rounds were not built, so there is no comparison.

Three local nodes, 4,096 partitions, no client load, load average 22 on 32 cores, third pass:

| Statement | Versions | Time |
|---|---|---|
| CREATE TABLE | 1 | 80 ms |
| ADD COLUMN | 2 | 138 ms |
| Action change | 2 | 121 ms |
| DROP CONSTRAINT (foreign key) | 5 | 268 ms |
| ADD FOREIGN KEY, empty tables | 5, and two passes | 469 ms |

The first CREATE TABLE on cold JVMs took 581 ms. With 256 partitions, three batches of 500 CREATE
TABLE statements took 29, 25 and 32 ms a statement (load average 35). In the simulator, with 4,096
partitions and links of 0.1 to 1 ms, a version reached every node in 5 to 7 virtual ms and was
acknowledged in 11 to 15, at 3, 48 and 300 nodes alike. The simulator charges nothing for CPU.

## Do the tests notice a missing rule?

`ConstraintRolloutTest` has ten scripted schedules. Each rule was removed in turn:

| Removed | Failing tests |
|---|---|
| Waiting for the drain | 8 |
| The guarded state | 3 |
| The public-and-strict state | 2 |
| The version that records the previous action | 4 |

One test was wrong at first. It withheld the catalog from a node by blocking the link from the
metadata leader, which also led the row's partition, and got a correct 40003. It now uses a row whose
partition has another leader.

## An open transaction carried a cascade across an action change

A transaction survives a schema change if the tables that it wrote are unchanged, and a foreign key's action is not part of
its table. One simulator seed in a hundred found the consequence once transactions got longer: a block expanded a delete
under CASCADE, the action became SET NULL and was acknowledged, and the commit then removed the child. A transaction now
gets 40001 if a foreign key of a table that it wrote has changed, or if it holds a delete and any foreign key has.

## A key and its referenced index in one change

One phase made all new elements write-only. With `ADD UNIQUE (code), ADD FOREIGN KEY ... REFERENCES t (code)`, writers then looked for parents in an
index that was not backfilled yet, and refused valid rows. Dropping both had the mirror image. Each direction has one more phase now, which merges with its neighbor in every other change.
