# Rewrites that accept writes

## The problem

[A rewrite](table-rewrites.md) kept its table read-only. A billion rows would take over half an hour, and writes fail after 70 s.

## Options

Only the last was built. The others were judged from the code.

| Option | Verdict |
|---|---|
| Writers fill a hidden column, or the copy | Every write path evaluates USING: patches, insert plans, and cascade steps, which must not fail (I9) |
| Copy, then find the newer rows by their versions | The last pass scans the whole table while it is read-only, and does not see deletes |
| Read the change log | It holds the changes of all tables, and a full disk may end its hold |
| Keep the unchanged indexes, and replace only the rows | It saves the backfill. But the copies would need their sources' stamps, which waiting statements and the repair use otherwise |
| **The state machine marks each changed key, and passes copy the marked rows** | All rows change in one method, so no write path can be missed. The source keeps its definition until it is read-only, so the catalog needs no new state or invariant |

A marker is never deleted. Deleting it after its row's copy would race with a write that is proposed but not applied, unless the copier locked the clients' rows.
Each pass instead switches to a new relation, and then reads the old one, which no longer changes.

Details that reading the code, and not a test, showed to be needed:

- A late task that read a row before its deletion would insert its copy again. So each pass has its own catalog version, and so has the backfill, after which every copy must have its entries.
- A copy's stamp was a function of its key. A value that changed and changed back would then have the same entry, which a late removal could take. Later copies get random stamps.
- A cascade step's transaction may be prepared after its version has drained. The copier used to wait for it by reading its row. The last pass reads only marked rows, so it first waits for the table's pending writes.

The simulator's check of scanned rows failed for markers with a row's value, since no change had written them. They now have no value, like entries.

## Result

`scripts/measure-operations rewrite --rate 2000`: 1.5 million rows, three nodes and the generator on seven CPUs of a machine with a load average of 50 to 130. One run each.

| | Read-only | Online |
|---|--:|--:|
| Rewrite, s | 28 | 55 |
| Requests served meanwhile, per second | 517 | 1,991 |
| Requests that found no connection | 40,470 | 0 |
| p99; slowest, s | 27; 29 | 1.6; 4.0 |

The online one takes longer, presumably because it yields to clients that now run.

## What remains

- A changed primary key. The copy of a changed row is then in an unknown partition, and a duplicate key may be transient. It needs a map from old to new keys, as the scratch relation is.
- A converted UNIQUE or foreign key is validated while the table is read-only. A copy that is not a snapshot can violate it falsely, so an earlier validation would have to list its suspects for a later check.
- The number of passes is fixed. A table whose rows change about as fast as they are copied leaves a long last pass.
- Writes wait for five catalog versions, which the switch needed before too. Transaction blocks that have written the table then get 40001.
- Other DDL waits for the whole rewrite.
