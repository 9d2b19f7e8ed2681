# A backfill in a block locks its table

## The problem

Since 0.3.0, `BEGIN; ALTER TABLE ... ADD; UPDATE ...; COMMIT` took no lock. The writes that the `UPDATE` missed were ordered after the block, which is right only if they
read nothing that the block changes. The release tracked their reads with claims, tested the block's DDL against an allowlist, and repeated the backfill if either failed.
About twenty bugs came from it. A model tester then found two more without any fault: a `NOT VALID` foreign key committed an orphan beside a plain `DELETE`, and a transaction that began with
`FOR UPDATE` read before the migration and wrote after it. Two other forms were known.

## Options

| Option | Verdict |
|---|---|
| Treat `NOT VALID` as not additive, and row locks as writes | Two more cases. A client can compute a value from any row that it has read, so the list has no end |
| Lock the table, and buffer the `UPDATE` as any other | Simplest, but a backfill of more than a few tens of megabytes would get 54000 |
| Lock the table, and keep the batches | Chosen |
| Also make plain queries wait, as PostgreSQL's lock does | Rejected: it would stop all reads of the table. A transaction can still read the old row and write after the block, as it can beside any `UPDATE` under `READ COMMITTED` |

The change removed 1,939 lines of main code and added 176. Eight classes went, with the second evaluation's plans in the binder and the row codec. The tests lost 691 lines and gained 259:
those that asserted a result now assert that the write follows the block, and those that only asserted the absence of a lock are gone.

## The cost to users

Writers of the table wait for the whole block, and get 40001 after 70 s. A migration that must stay online fills the column in batches outside a block, as on PostgreSQL.

`FlywayMigrationTest` with 62,000 tasks and 500 requests a second, three nodes and the generator on three shared CPUs, one run each. No request failed. The first row is 0.5.0's recorded run, and did not alternate with the others.

| Migration | Duration | p99 of the mix | Slowest request |
|---|--:|--:|--:|
| One block, online, in 0.5.0 | 12.6 s | 174 ms | 9.8 s, a delete of a referenced row |
| One block, under the lock | 5.8 s | 5.4 s | 5.5 s |
| Batches outside a block, with one column and key less | 12.8 s | 151 ms | 270 ms |

A model tester compared 1,000 random interleavings of a migration and a client with PostgreSQL, in finished and half-finished upgrades. Each equalled a serial order.

## The upgrade

A node of 0.5.0 still runs the online backfill, and expects writers to claim the tables that they read. Upgraded nodes have no claims. Until cluster version 7 their writers therefore wait while a table
has a staged column, and a transaction fails if a table that it has written gains one. The catalog does not tell whose column it is, so a single `ADD COLUMN` has that effect too.
Stored `BackfillMark`s are read and written as before, since the batches still need them for timestamp triggers.
