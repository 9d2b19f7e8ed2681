# Steps, rewrites, drops and locks did not count their keys

**Found by** a search for the mistake behind the [long stale entries](long-stale-entries-exhausted-every-replica.md), with 8 kB keys on three 512 MB nodes.

| Symptom | Cause | Fix |
|---|---|---|
| A cascade over rows with 24 indexes, or with an indexed added default, stops a node. So does SET NULL | A batch of steps, its local steps and a SET NULL transaction counted only stored rows | They count the keys that they compute, end at 512 kB of them, and reserve what exceeds 48 kB |
| A cascade through a long UNIQUE key stops a node | Pages of entries had only a count limit | A page of n entries ends at 256 n bytes. The size estimate takes fewer samples of long keys |
| A rewrite of a table with 24 indexes stops a node | Each of 16 readers computed all entries of a megabyte of rows | A page ends at 256 kB of entries, and so does a write |
| A new primary key over an added default stops a node | A page of a copy omitted its keys, and could grow to 2 MiB without them | It ends at 256 kB with its keys |
| `DROP TABLE` of 5,000 rows stops two nodes | Up to 200 keys of each relation and partition were logged singly | Above 50 kB the relation is removed as a range |
| A fill with 8 kB values gets 40001 on an idle node | Its eight transactions of 128 rows refused each other's memory | A transaction ends at 512 kB |
| `FOR UPDATE` on 26,000 rows stops the gateway | A read lock counted 400 bytes | Its key counts too beyond 256 bytes, so the transaction gets 54000 |

`CREATE INDEX`, `ADD FOREIGN KEY`, `kindb check` and the moves to a new node stopped no node with such rows.

**Cost.** More and smaller requests for long keys, and for a copy of rows above 1 kB. A batch of steps whose keys are refused memory is evaluated twice.
A 512 MB node allows about 1,900 locks on 8 kB keys in one transaction; without the limit it survived 20,000.

**Test.** `LongKeyTest`.
