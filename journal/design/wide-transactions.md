# Transactions with thousands of participants

## Problem

The first load into 4,096 partitions on three nodes committed no row, and every node ran out of its 1.6 GB heap.
A heap histogram 12 s in showed 312 MB of `int[]` and 123,000 pending calls, and both loops of a node were
sending recovery requests.

A COPY batch touches nearly every partition. The commit protocol has no coordinator, so each participant
replicated the whole participant list, and each one that recovered or wanted to forget the outcome contacted all the
others. Both are quadratic: 4,096 participants make 64 MB of lists and 16 million calls for one transaction.

## Options

| Option | Verdict |
|---|---|
| Store the list as a bitmap | Shrinks the lists 32 times and leaves the calls. Not built |
| Only the first participant (the primary) gets the list; the others forget a commit once the primary has *applied* it | Unsafe. A recovery that the primary's former leader still runs would find no record at such a participant, conclude abort, and deliver that to one that is still prepared. Found on paper |
| The same, but the others forget a commit only once the primary has *forgotten* it | Chosen. It keeps the rule that recovery relies on: no participant forgets a commit while another is prepared |

Transactions of up to eight participants keep the full list, so any one of them can finish the transaction.
In a wider one, a prepared participant waits for the primary's partition even if another has already voted no.

## Result

The same load, with 300,000 rows requested instead of 500,000, finished in 8.9 s (340,114 rows, on a busy
machine), and left 5 MB of `int[]` in a node's heap.

## Many wide transactions at once

With 512 MB nodes of one loop, 16 concurrent COPY statements into 4,096 partitions stalled and ended in 40001. The likely cause is that
together they exceed the budget for prepared writes, and that each refusal costs two log entries in every participant before it is
retried; I did not confirm that with a profile. Commits with more than 512 participants now take turns on each event loop. In one run of each, side by side at a load average
near 80, the old code stayed at 10,486 rows until it was stopped after 110 s, and the new loaded 340,114 rows in 85 s.
