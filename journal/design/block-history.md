# Checking a transaction block at its commit

[Row locks](row-locks.md) have since replaced the check of UNIQUE keys.

## Problem

A block takes no locks before its commit. Each statement is checked against the rows of its own time, and the commit
checked only the net effect. In seed 5550649 of 4f7ec07, a block deleted a parent, another client added a RESTRICT child,
and the block deleted that child. No orphan resulted, but a delete and a reference that restricts it had both committed.

Three earlier fixes had each closed one case of this kind: a child that escaped by an UPDATE, a UNIQUE value that was taken
and released, and a blocker that an expansion removed. The model had been relaxed to accept other cases.

## The rule

A block commits only if its writes are valid statement by statement on the rows that exist at its commit. The model
therefore has no rules for transactions: it applies those of a single statement to each write.

## Options

| Option | Why not, or result |
|---|---|
| Run every statement's checks again at commit | One round trip for each statement, in every block. Not built |
| Expand all pending cascades before any later write | Two deletes of large subtrees in one block would exceed the size limit. Not built |
| Refuse a written child whose version is newer than the delete | Misses an old blocker whose ancestor was moved under the deleted row (`blockerMovedBelowDeleteIsNotDeleted`). Not built |
| Derive from the buffer the statements during which each row had or referenced each key | Chosen. It needs no read, except for the parent of a reference that was set and released |

The buffer is a log, so the ranges (`KeySpan`) cost nothing until the commit of a block with several writing statements.
A reference's range must be covered by its parent's ranges, and two ranges of one UNIQUE key must not overlap.

This needs exact statement numbers, or a block without any concurrent client would get 40001 on every retry. So an
expansion now carries the number of the delete that it expands, and a delete that cascades in the buffer first expands the
earlier cascades that reach the same tables.

## What the first version missed

Seeds of the scenario `RACES` ([simulation](simulation.md#contended-profiles)) found three more faults within 1,600 seeds.

| Seeds | Fault |
|---|---|
| 3 read, of 4 in 300 | A cascaded row's RESTRICT reference did not refuse the delete of a UNIQUE key that the block itself had inserted: no lookup finds such a key once it is deleted. This needs no race |
| 6 in about 1,300 | A block inserted a UNIQUE key, another client inserted it too, and a cascade of the block removed that row. Only released keys had been checked |
| 1 in about 1,300 | A reference began between two of the block's own parents with that key. The check had looked only before the first |

## What a sweep of 100,000 seeds added

Four of its first 57,000 seeds failed on 910f039, with two causes. Each let a block commit a delete that a reference
should have refused; neither left an orphan.

| Seeds | Fault |
|---|---|
| 7003659, 7161740, 7222803 | A delete cascaded in the buffer to a row that the block had written. That row's RESTRICT reference was checked only at the statement, and another client then moved its parent below the deleted row. The buffer now marks cascaded deletes, and the commit's probe and the expansion both check their references |
| 7144858 | In a cycle of tables the probe visited each row once, under whichever of two deletes reached it first. The later delete excuses more references. It now visits a row again for an earlier statement |

On later commits, 14,000 local seeds under faults and 9,700 of `RACES` passed, but two larger sweeps on many machines did not.

| Seeds | Fault |
|---|---|
| 5 of 103,481 on 910f039 | The commit did not check again the RESTRICT references of rows that the block's cascade had removed in its buffer, and the probe judged a row below two deletes by the later one. The second was seen during the design and wrongly dismissed as only lenient |
| 2 of the first 26,000 on 60b4205 | An UPDATE of a doomed row's primary key got 23503 when the cascade had already removed its NO ACTION parent. It now waits for the cascade (I10) |

## Not checked

A deferrable NO ACTION constraint is judged by the net effect even while it is immediate. The simulator draws no
deferrable constraints, updates of referenced keys or inserts of several rows in its checked histories; the differential test draws them without concurrency.

## A row that the block itself brings below a deleted row

Seed 11052445 on eb06606 was the only failure in 57,000 seeds on that commit and its predecessors. A block moved a row below a child of a root, and
deleted the root. Another client inserted a RESTRICT reference to the moved row between the probe and the commit, and both succeeded. Its
ancestor check locks the *stored* ancestors, which did not include the root.

The first scripted test passed without any fix, which made the diagnosis look wrong. It moved the row directly below the root, and such a row is
deleted inside the transaction, with conditions of its own. The fault needs an unwritten row in between.

Two more cases have the same cause, and tests showed that neither excluded the other writer: a NO ACTION blocker that the cascade excuses can
leave the moved subtree, and an inserted row can adopt dangling rows under NOT VALID. `SubtreeIntents` now locks the moved and the adopted
rows before the probe. Expanding such cascades would also be safe, but would put them under the transaction size limit.

A review of that fix found one more schedule, which a test then reproduced: an adopted row takes a new primary key between the scan of its
entry and its intent. The commit now also requires that the adopted key has no other entries.

## A dangling reference and a new primary key

Such an update gave 23503, where PostgreSQL succeeds. Allowing it let a row escape VALIDATE CONSTRAINT: the validator read the old entry,
found it stale, and never saw the new one. A test with a row that keeps moving showed that before the change was committed. The validator now
removes stale entries and scans their key again.
