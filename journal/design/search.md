# Text search and GIN indexes

**Problem.** A comment has dozens of terms. Its write must not gain a participant for each, and a search within one tenant must not ask every partition.

| Placement of the entries | Why not |
|---|---|
| By term, as other indexes are by their first column | Up to one participant for each word, and a hot partition for each common one |
| One signature entry for each row | Cheap to write, but a search reads every entry of the tenant |
| Always beside the row | With UUID primary keys a tenant's rows are in all partitions |
| **By the index's first scalar column, else beside the row** | Chosen. `gin (tenant, words)` is valid in PostgreSQL with `btree_gin`, so there is no new syntax |

The key is (scope, term, primary key). With (term, scope), a prefix search would read other tenants' entries.

Entries are ordinary index entries, so backfills, cascades, backups and `kindb check` needed no new code. An entry has no positions or weights, and the executor always rechecks the condition.
That allows lossy terms: cut at 64 bytes, hashed JSON paths, and one overflow term for a row with more than 4,096, which bounds a cascade step.

A search first reads keys only, up to 32,768 for each term, and intersects them before it fetches rows. Longer lists are streamed, so that `LIMIT` stops early and memory is bounded.

## Stems are a stored format

A cascade computes the terms of an expression index again to remove them. So the tokenizer and the stemmer must never change their results.
Lucene is pinned at 9.12.3, whose Snowball stemmer agreed with PostgreSQL 15 on all of 26,202 words. An update needs a new semantics version of index expressions.
The tokenizer is written here, since no library has PostgreSQL's token classes for hosts, paths and hyphenated words. `RandomSearchTest` compares it with PostgreSQL.

## The delete of a large scope

It misses 60 s (`docs/search.md`), and is bound by the CPU of the scope's event loop. In its profile the memory tier's `applyDelete` had 35% of the samples, because the top level of the
page directory was searched linearly. Halving there, and sorting each round of stale entries, brought that to 14-18%. The elapsed time did not improve on the shared machine: 61 s before, 68 and 64 s after.
Computing the terms again has 19%. [A later journal](cold-cascades.md) has another cause. The next step is to remove a scope's range at once, when the deleted root is the scope and no row can remain in it.

Just after the delete, a search for two one-letter prefixes in that scope took 1.8 to 3.0 s. With three replicas it had not returned when the run was stopped, and a node reported a slow event loop.
The likely cause, not confirmed, is RocksDB's deletion markers.
