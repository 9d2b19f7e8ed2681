# Excusing differences from PostgreSQL

## Problem

Some of PostgreSQL's outcomes depend on the physical order of rows or on the order in which foreign
keys were created. KinDB cannot reproduce those, but a tester that skips diamonds, cycles and
multi-row statements skips the cases most likely to be wrong.

## Options

| Option | Verdict |
|---|---|
| Treat all class 23 errors as equal, and avoid diamonds | Hides defects; not built |
| A second implementation of the semantics, to predict order dependence | Shares its author's mistakes; not built |
| Ask PostgreSQL: repeat the statement on the same rows, with one thing changed | Chosen |

Three rules demand that PostgreSQL itself produce KinDB's outcome: under another order, with its
checks deferred, or without the constraint that it reported first. The fourth, for RESTRICT, is
computed from the rows before and after. Each rule has a test with a similar defect that it must not excuse.

## What the first runs showed

Two were defects in KinDB:

- `GROUP BY p.id` over a join failed with 42702. All of the first 16 cases ended there.
- Seed 284, after about 50,000 statements: a DELETE by primary key was refused by a NO ACTION reference
  whose row its own cascade removes. It needed a cascade through a UNIQUE key. Such a delete skipped
  reading the row, so the probe could not match the row's UNIQUE value.

The others were gaps in the rules:

- Dropping a primary key to expose a second violation also drops the foreign keys that cause it. The
  experiment now marks the index as not unique, and also tries each row of the statement alone.
- `SET id = id + 1` over four consecutive keys succeeds in one order of 24, and 40 shuffles missed it.
  The first orders tried are now sorted by each key column.

## Cost

Reading every table after every statement dominated the run, so contents are now compared only when
a statement changed something or the responses differ. Inside a transaction KinDB's tables are not
read at all, because a read makes it expand pending cascades and would hide that path. A case that
differs inside a transaction is replayed with the reads to locate the statement.

## Long runs

With 32 workers, schemas are created and dropped without a pause. That found no wrong answer, but two ways
in which unrelated DDL made statements fail with 40001:

- 4 times in 210,000 statements, a short query met a new catalog version on every attempt for 5 s. That
  timeout was meant for a node that cannot get the catalog, and now restarts with each newer version.
- About 300 times in 760,000 statements, a read could not obtain its snapshot. In that build every DROP TABLE
  made all earlier snapshots of a partition unreadable. Now it affects only the dropped table.

## The first million

1,010,471 statements at 59d985a left five differences unexplained. Two were defects, both in multi-row key updates:

- `SET id = id - 1` passed ON UPDATE RESTRICT when another row took the old key and a second foreign key's SET NULL
  rewrote the child. Any child that the statement had written was taken to reference the key's new row. Now only a
  reference that a later statement sets does.
- A row that moved to the key of another updated row was overwritten in the write buffer. The uniqueness check would have
  refused it, but a foreign-key check first took the missing row for a race and retried until the timeout. An earlier run
  had shown the same symptom, "a partition has not received the current catalog", and I had put it down to the concurrent
  DDL: the message names only the last retry's reason.

The other three were combinations of documented differences that the rules tested only one at a time: a violation that an
ON UPDATE CASCADE causes, hidden behind that same key's 23503; SET NULL in a NOT NULL column, hidden behind another key's
23503; and an upsert whose later tuple frees a UNIQUE value. Each new experiment still requires PostgreSQL to produce
KinDB's outcome, or to show the removed row's reference.

### Review of the new rules

The three changes were read again, separately, for defects that they could excuse.

| Change | Verdict |
|---|---|
| Deferring, not only dropping, the constraint that PostgreSQL reports | As strict. Both systems must refuse the statement, and PostgreSQL must raise KinDB's SQLSTATE with every constraint still in place |
| A RESTRICT or NOT NULL refusal behind another violation | As strict. Both must refuse it, so no rows differ, and the reference to a removed row must exist. Dropping a foreign key only removes fewer rows |
| Reordering the tuples of an INSERT | Too loose. Unlike the order of stored rows, that of VALUES is defined. With DO NOTHING, keeping the second of two equal keys would have been excused whenever the first violated another UNIQUE key. Only an update can free a value, so the rule now requires DO UPDATE |

A second run, on 910f039, was stopped halfway for a third defect. A block deleted a parent by a cascade and then inserted a
deferred reference to it. The commit took that child for another transaction's, and answered 40001 instead of 23503.
It also showed a fourth: two foreign keys shared a tenant column, and one's ON UPDATE CASCADE moved a child before the other's
ON UPDATE RESTRICT was checked. RESTRICT now refuses first, as it does for deletes.

The same seeds, and ten more, then passed on 43af98b. Each of the four defects had needed a multi-row key update or a deferred
reference, and appeared about once in 300,000 statements, so another million may well find more.

## A violation behind both a RESTRICT key and a cascading one

In seed 6116 both systems refuse a primary-key update, PostgreSQL with 23503 and KinDB with 23505. The duplicate is real: two levels
of ON UPDATE CASCADE move a row onto an existing key. The experiments either dropped every reported constraint, which lost the cascade, or
deferred them all, which RESTRICT ignores. When both systems refuse, a constraint that is reported again after its deferral is now dropped.

## Two cascading updates that share a column

Seed 30705 was the only difference that no rule excused in seeds 30001 to 32430. A row references one parent through `(tenant, id)` and
`(tenant, r2_id)`, and an update changes both columns of the parent's key. PostgreSQL's first action changes `tenant`, its second then finds no
row, and the statement fails in either order of the keys. KinDB finds the children of all actions first, and every constraint holds in its result.

I kept KinDB's behaviour, with a script test. I added no rule: I found no experiment that makes PostgreSQL produce those rows, and "the
result satisfies the constraints" would also excuse wrong rows. So the tester still reports this seed.

## Migrations

The generators and the experiments need the current schema, which DDL, savepoints and errors change. A model of that in the tester would
repeat the logic under test. Instead the schema is read back from PostgreSQL's catalog after each change, with the same queries that compare the two
catalogs. Before DDL was transactional, each of six cases failed at its first change in a block, and was reduced to two statements.

- A second KinDB connection reads the schema and the rows after each change, and must see the committed ones. PostgreSQL would block it.
- `ADD PRIMARY KEY` on a column with a NULL and a duplicate gives 23502 or 23505. Temporary tables lack the constraint names that such a statement may use, so this
  experiment runs on the reference's own connection, under a savepoint, with one or two rows.
- KinDB runs each statement first. After a documented 0A000, PostgreSQL gets `SELECT 1 / 0` instead, and the case goes on to show that nothing changed.
- PostgreSQL refuses DDL on a table with pending deferred checks, so a migration begins with `SET CONSTRAINTS ALL IMMEDIATE`. That combination is therefore not compared.

On 4c0e04e, seeds 1001 to 1420 compared 210,000 statements, of which 19,400 were DDL, without an unexplained difference. One cluster runs about 250 such statements a
second, since it applies one schema change at a time, so the run used three.

The random test has one writer, and missed what the Flyway test under the mix then found: a fill that copies a reference failed with 23503 whenever a parent was deleted during it.

## Excuses that hid coverage

An excused difference used to end its case unless both systems refused the statement, so more excuses silently meant fewer comparisons: 2,430 cases of 500 statements
had compared 1,020,274. Now the transaction is rolled back, or PostgreSQL takes over KinDB's rows, and the suite asserts the number of statements and a bound on the excuses.
`CASCADE_BEFORE_RESTRICT` matched any key with the right SQLSTATE, and now only the one that KinDB's error names.

## 20,000 cases with views, triggers and generated columns

Three clusters ran 20,000 cases of 100 statements, on five successive commits from 40dca25c to 676a5c2e. No rule explained the differences below. None had different rows after a statement that both accepted.

| Difference | Verdict |
|---|---|
| A type change without a cast, of a column that a view reads: 0A000 instead of 42804 | Fixed |
| `UNIQUE USING INDEX` with `NULLS NOT DISTINCT`: 42809 | It now gives the documented 0A000 |
| 0A000 for `ON UPDATE CASCADE` into a stricter domain, or for a GIN index on only scalar values | Documented refusals, for which the tester has no rule |
| A type change of a column in a trigger's `UPDATE OF`, which PostgreSQL refuses | KinDB accepts it |
| Both refuse, with different SQLSTATEs: a generated column and a missing arbiter, a deferred UNIQUE and a deferred foreign key, a duplicate and 21000, a taken constraint name | Each statement has two faults, or PostgreSQL's error comes from its own catalog |
| XX000 from PostgreSQL, for a type change of an array key | KinDB accepts it |
| `SET CONSTRAINTS` under a released savepoint, and then a rollback to an earlier one. PostgreSQL keeps the setting | KinDB undoes it, as it does without the inner savepoint |

So the tester ends with unexplained differences in most runs of 1,000 cases, and each report must still be read.
