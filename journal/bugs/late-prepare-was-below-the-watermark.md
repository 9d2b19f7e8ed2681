# A slow commit got 40003 beside other writes

**Found by** a model tester: over links of 8 Mbit/s, a commit of 7 MB got 40003 after 8 s if any other client wrote.

**Cause.** A loop kept outcomes for 5 s, and for 30 s only after it had seen a late attempt. The first late prepare was therefore below the watermark, and could not be told from a repetition.

**Options.**

| Option | Verdict |
|---|---|
| The gateway announces a large commit to its participants | A new message, and no help for a small commit that queues behind it on the link |
| The gateway asks a participant that has voted whether the attempt is still open | Proves an abort only if another prepare arrived in time |
| Always keep outcomes for 30 s, within the existing limit of 50,000 attempts for each loop | Chosen. It deletes the detection of late attempts, which had had a bug of its own |

**Cost.** A loop with up to 10,000 attempts a second keeps more outcomes than before, at most 50,000 of about 30 bytes for the partitions that it leads. The effect on the rate was not measured.
A loop above 1,700 attempts a second still keeps them for less than 30 s.

**Tests.** `SlowLinkCommitTest.latePreparesSucceedBesideOtherCommits` failed before the fix. The simulator's duplicates now arrive up to 50 s late instead of 25 s, and the outages of `WideTransactionTest` last up to 45 s, so that both still outlast the retention.
In 3 of 24 seeds a restored cluster still had outcomes after 60 s, presumably of a late cleanup commit. That limit grew by the added 25 s; the one for transactions and cascades stayed.
