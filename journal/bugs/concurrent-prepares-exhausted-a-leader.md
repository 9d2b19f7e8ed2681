# Concurrent bulk inserts exhausted a leader's heap

**Found by** an independent model tester.

**Symptom.** One client on each of eight 1 GB nodes inserted 160,000 narrow rows into the same workspace. Each statement was within the limit on a transaction, and the partition's leaders exited with `OutOfMemoryError`, one after the other. Release 0.4.0 did the same.

**Cause.** Two heap dumps held six and seven decoded prepares, of about 45 MB each. A gateway limits only its own transactions, and `CommitMemory` counts only what an evaluation reads and writes.
So a request that waited for memory, for a lock or for its next turn counted nowhere.

**Fix.** `PrepareRequestBudget` admits each large prepare when it arrives, for all loops of a node together. A refusal is a no vote, which the gateway retries, and the oldest refused transaction has priority.

| Option | Verdict |
|---|---|
| Add the request to the share in `CommitMemory` | Transactions that fit before would get 54000 |
| A pool of the memory budget | A transaction has a reservation in each partition, so two of them could refuse each other for ever |
| **A limit of its own, which never refuses a transaction alone** | Chosen |

**Cost.** Of the same 16 inserts, 14 committed in 2 to 13 s, and two got 40001 after their 10 s of retries. A leader makes one more pass over each prepare.

**Wrong guess.** I suspected the sliced evaluation, which lets prepares overlap. But 0.4.0 has none, and one dump had a single evaluation in progress.

**Open.** A request is counted only once it is decoded, and not while it waits for a barrier or an election.
And a node's limits as a gateway, a leader and a follower together exceed its heap. With a dozen clients whose transactions had 12 to 25 MB of wide rows in one partition, one 1 GB node still exited in one of four runs.
Histograms of other nodes, at 400 of 410 MB, showed two such transactions of their own clients, or one beside three prepares.

**Test.** `PrepareRequestBudgetTest`.
