# The terms of large documents blocked event loops

**Found by** an independent model tester. A GIN build on twelve documents of 6 MB never finished: each leader blocked, lost its partitions, and its successor repeated the work. An UPDATE of 250 documents of 100 kB blocked its loop for 10 s.

**Cause.** Index keys were computed on the event loop, in slices of 1,024 rows whatever they cost: in the backfill, the check of each written row, the commit's request, and the leader's deletes.

**Fix.** The work of a key is the size of its input, and a task does 64 kB of it. Workers do the rest, also for actions, validations, rewrites, imports, searches and the audit. Generated columns had the same fault, and a statement now evaluates them in its own context, which counts their work. A leader treats such a row like a read of the disk, and evaluates again.
A commit that waits for a worker does not vote no when it is overdue, since its repetition would be as slow and it could never commit.

| Option | Verdict |
|---|---|
| Only smaller slices | Rejected: one document is a second |
| Suspend the row, as `LongCall` does | Rejected: it exists only in SQL operators, and leaders and jobs have none |
| A cache of terms by the identity of a row's values | Rejected: a leader decodes a row again in each evaluation, and the cache would be outside the budget |

**Cost.** A statement with more than 64 kB of documents loses its insert plan, and the error of a later row's index expression has no `COPY` line.

**Not covered.** These still compute on the loop: a search of a block's own writes, and the generated columns of an import's stream and of rows that change during a rewrite. SET NULL and undo were [fixed later](set-null-and-undo-computed-terms-on-the-loop.md).

**Test.** `IndexWorkTest`, which measures a task by its allocation: 50 to 160 MB before, and at most 11 MB now.
