# Refusing statements under overload

## Problem

Nothing limited the statements that a node ran at once. With 10,000 busy connections, every hop between loops would wait behind
thousands of messages, and a cascade or a commit makes many hops. No client would ever be told to back off.

## Options

| Option | Verdict |
|---|---|
| Start only a few statements in each turn | Not built. It throttles only the loop that is itself the bottleneck, and so punishes that loop's own clients |
| A limit on running statements | Not built. Statements that wait for a lock, a cascade or an election would fill it |
| The same, but a statement stops counting after 100 to 200 ms | Chosen. A loop always admits at least 1,280 statements a second |
| Refuse in the wire protocol, before the statement is bound | Cheaper, but it would refuse `SET` and `BEGIN`, and so break the set-up of connections |
| Refuse whatever has waited for 50 ms | Fails a burst, such as 10,000 new connections with one query each, that would have drained |

The limit is 256 for each loop, three times what a loop has in flight when 1,024 connections saturate 12 loops. A statement is refused
after 50 ms, but only once the queue has not been empty for 5 s. The three constants were reasoned, not tuned.

## Result

`first-release-performance.md` has the run. At an offered 102,000 requests/s on 9,000 connections, the cluster served 84,900, which is more
than the 77,100 of 1,024 connections; its turns were longer, and its JIT was warmer. I had expected the whole excess to be refused. Only
54,884 attempts were, against 497,000 requests that the generator never sent: a client with a fixed pool queues its own excess. The same
load was not run without the limit, so its gain is not measured.

## When the disk is the limit

"Stops counting after 200 ms" assumes that a slow statement waits for something that more statements do not slow down. That is false for a disk. Once loads wait 200 ms, each loop admits 1,280 statements a second whatever has finished.
Calls then time out after 3 s and are sent again, and the disk serves reads whose statements have failed.

`DiskOverloadTest` has three nodes whose disks take 2 ms for a read. The table has the requests served in periods of 4 s with 10,000 connections, as a share of those with 150. The first four rows used a closed loop, the others five times the saturated rate, and reads of 1 and 3 ms.

| Each row adds | Share, % |
|---|---|
| Nothing | 96; 28; then 0.4 to 3 |
| The loads of commits come first, and a window keeps the backlog out of the disk. An insert's mean latency with 150 connections falls from 270 to 30 ms | 132, mostly writes; then 11 to 51 |
| Statements keep counting while the delays of recent answers, by Little's law, show 64 requests at leaders | 116; then 35 to 70 |
| The limit falls to what finishes in 0.5 s | 98; 60; then 82 to 92 |
| The same in the open loop | 98; **8**; 52; then 83 to 95 |
| **The queued requests are counted instead**, since answers come too late, and not at all once calls time out | 79 to 95 throughout |
| Reads stay out of batches while answers are late, since a batch is sent again after 100 ms. The saturated rate rises by 8% too | 80 to 91, with reads of 2 ms, where the previous row had 70 in its first period |

I did not find what takes the rest.

The count alone was wrong, as a tester showed. Reads that wait for a prepared commit are queued at working leaders too, and 150 of them stopped all other statements of their gateway for as long as that commit lasted.
So the queue must also be moving: each of the last two periods needs enough late answers to drain it in 2 s.

| Not built | Why not |
|---|---|
| The leader refuses reads above a delay | It would cap the read delay, whose growth makes a slow node pass on leaderships |
| The read delays in the nodes' heartbeats | A gateway without data gets none |
| The statements' own latency | A queue for one row lock looks the same, and would block unrelated statements |

One real cold node with 8 million rows and 2 GB, on three busy CPUs, served 14,500 and 16,600 requests/s to 512 connections. With 10,000 connections and 70,000 offered it served 14,400 and 9,800.
The generator's threads overloaded the whole machine in those trials, so the goal of 90% is not established.

## The spread between seeds

Six seeds of `DiskOverloadTest` served 82 to 108% of the saturated rate in their 18 periods. One period of commit c1198fde served 69.7%, below the bound of 70%. An unrelated change of the schedule ended that, so the cause of such dips is unknown.
