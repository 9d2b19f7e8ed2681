# Dumping a cluster during a cascade

## Problem

A snapshot taken while a cascade runs holds rows whose parent is gone. Restoring it as it is fails when
the foreign keys are added.

## Options

| Option | Verdict |
|---|---|
| Wait until no cascade runs | A busy cluster has no such moment, and `kindb.cascades` is not read at the snapshot |
| Dump the orphans, with statements that delete them at restore | Keeps deleted data in backups, and those deletes can exceed the transaction limit |
| Find the orphans with anti-joins, follow their descendants at the snapshot, and filter the rows | Chosen. The anti-joins later moved to the client: see below |

Keys are compared as COPY text. `1.0` references `1.00`, so the search also records each child's own text.

## A wrong guess

The test with a chain of 3,000 rows passed at once, which suggested that the dump was finished. During a
delete of 500,000 descendants, however, seven attempts in a row failed with 40001, and the eighth took its
snapshot after the cascade had ended. A snapshot is pinned only after a second, and the dump began with
catalog queries, which stream nothing. It now begins with a streamed result, which pins the snapshot at once.

## The search took longer than the dump

All figures are local: the tracker's 1,861,503 rows (232 MB of SQL), three nodes with three loops on 12 cores of a shared
machine. Writing the rows was the smallest part of a dump, because the anti-joins looked up the parent of every reference.

| Option | Verdict |
|---|---|
| List the tombstones at the snapshot | A tombstone's removal has no timestamp, so a list could miss one. Not built |
| A Bloom filter of the parents | Its errors hide orphans, and a useful size makes them frequent. Not built |
| Scan the parent's keys into a set of 64-bit hashes, then scan the references | Chosen. With 100,000 orphaned keys and 100 million parents, a collision hides an orphan in about one dump of two million, whose restore then fails at that constraint |

An idle dump took 30.3 and 30.2 s with lookups, and 6.7, 5.6 and 7.2 s with scans. The search also no longer reads the children
of a doomed key if nothing references them. Those runs do not measure that change, since they had no cascade.

On the same cluster `restore` took 25.0 and 22.7 s, of which the eight foreign keys took 13.5 and 11.8 s. `check` took 29.0 s on one
loop, and 21.0 s on one loop of each node. It still looks up each parent and each index entry.

## During a giant cascade and moves

With 134 moves pending, I started a dump while 500,000 descendants were being deleted. It omitted 53,329 doomed rows. The
sorted rows had the same checksum in the source after the cascade, in PostgreSQL, and in a second KinDB cluster.

In each of three such runs the first attempt failed with 40001, and in six snapshots during a cascade without moves none
did. The likely cause is that a new leader cannot read below the start of its term, so a leader change between
choosing the timestamp and pinning it loses the snapshot. On the overloaded machine that window was up to two seconds. An attempt is
cheap, so the dump now makes up to 60. Letting a former leader pin the timestamps of its own term would remove the window, and was not built.

## Schema changes during a dump

A dump compared the catalog version at its start and end, so any DDL failed it. That was also not enough. A version in the middle of a change can
stand still for long: one showed RESTRICT while a cascade still ran under CASCADE, and the dump kept the doomed rows and did not restore.

| Option | Verdict |
|---|---|
| Read the schema first, and fail only if a table changes before it is read | Daily migrations would still fail a dump that takes hours |
| Ask the metadata leader whether a job is past its point of no return | A dump would need the metadata group, and a quiet moment between two queries |
| Mark such versions in the catalog, and let the transaction keep the catalog of its snapshot | Chosen. Pinned reads are not fenced and keep dropped data, so no later DDL matters |

A snapshot's timestamp is the highest of the partitions' clocks, so a partition that answered early could still commit a write of the next version below it, such as a NULL
after DROP NOT NULL. The dump's snapshot therefore takes a second round, which raises every clock and tests every fence.

A transaction block commits its rows shortly before its schema is published. A dump in between would have had the migration tool's history row without the migration.
Those rows now commit under a marked version.

Restoring deliberately odd schemas found two more faults: COPY refused the rows of a table without columns, and a `bpchar` without a length came back as `character(1)`.
Reading the code found three: NOT NULL was shown while it was still being validated, a key was hidden while its table was copied, and the search for doomed rows followed the
newer of two keys on one column, which does not act.

Beside a client that ran about 20 CREATE TABLE and DROP TABLE statements a second, three dumps of 501,000 rows took 1.8, 1.9 and 2.1 s. One took a second snapshot.

## NOT VALID keys

A row without a parent under a NOT VALID key may be an old dangling row or a pending cascade step, and the dump kept both. That brought deleted rows back,
and the restore failed if such a row also had a validated NO ACTION reference to a row that the cascade had removed.

| Option | Verdict |
|---|---|
| Read the tombstones at the snapshot | Exact, but tombstones have no versions, and a pin would have to copy them |
| After the cascades, drop the orphans that no longer exist | A client may have given one a new parent meanwhile, and the dump would lose a live row |
| Survey the orphans, wait for the running cascades, and dump a later snapshot | Chosen. The key accepts no new dangling row, so each new orphan is a step |

The second snapshot is taken only if the survey finds an orphan. A doomed row is still kept if its parent's key was also absent at the survey, and was inserted and deleted again in between.
Later changes replaced [this survey](../bugs/dump-keeps-doomed-rows.md) and [the hashes](../bugs/hash-collision-hides-orphan.md).
