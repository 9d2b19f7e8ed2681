# Detached tombstones

**Problem.** 100,000 rows in threads of 100 cost ten times the loops' CPU time of as many direct children, and 500,000 cost up to twice as much again for each row.

The profile was flat. A step waited for its whole thread, so every row of the cascade had a tombstone in the heap, a task and an open poll until the end. The collector took a quarter of the CPU, and
each of the 100 levels sent its own requests, mostly with one step.

The plan was to find the rows first, and delete them in bulk across levels. But spilled tombstones already are stored markers that nobody polls, and two waves already detect their end. Since no step waits for one,
their depth orders nothing, and all levels can share one. That took about 40 lines, and no new argument about overlaps.

## Figures

Three nodes with one loop and 2 GB each share four CPUs of a busy machine, with 256 partitions. Each figure is one run: seconds until the acknowledgement, and the servers' CPU seconds in parentheses.
The first two columns alternated, and differ only in the threshold.

| Threads × rows | Never detached | Detached | Earlier runs on a quieter machine: before; detached |
|---|---|---|---|
| 5,000 × 100 | 49.6 (174); 60.8 (215) | 18.2 (66, and 18 afterwards) | 38.1 (141), 27.2 (101); 13.0 (49, and 3 afterwards) |
| 1,000 × 100 | 7.5 (19); 7.1 (23) | 6.9 (20) | 5.2 (17); 6.0 (19) |
| 1 × 5,000 | 11.2 (12); 7.7 (10) | 9.4 (12) | |

With the final threshold, one more run of the first row took 13.3 s (49, and 8 afterwards). So only a large cascade gains. With 1,000 threads a partition gets four rows in a round, and the fixed cost of its log entries remains. A single chain still takes a replicated step for each row.
100,000 direct children took 0.7 s (2.2), so a threaded row still costs about five times as much. I did not run five million rows.

## Tried and dropped

A tombstone that only its detached creator leads to could be removed as soon as its own steps are done, without a second pass. The first detached tombstone of each path then has to stay whatever its steps report,
and schemas with a shared reverse index have to be excluded. It took 12.9 s (46) against 13.0 s (49, and 3 afterwards), which is not worth a new rule about completion.

## The threshold

A spilled cascade is acknowledged only while every partition is available. Eight levels with a row for each partition reach them all anyway, unless the rows are co-located.
My first threshold was depth × width, which also detached the single chain above. That gained nothing, and a test showed that it asked partitions without need. So chains are no longer detached.

Replies that also reference their post are all at depth 1, and overlap each other. This change does nothing for them.
