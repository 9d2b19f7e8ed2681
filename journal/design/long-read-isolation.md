# Long reads yield to short statements

**Problem.** A round of a scan asked for up to 65,536 rows, and a read by key waited behind the rounds of all scanning clients.

**Decision.** While a gateway's loop serves short statements, its long reads take turns, with rounds of 32 KiB and index pages of 512 entries, for each millisecond of [the median statement](../bugs/long-reads-starved-on-a-real-network.md). That bounds the work ahead of a request on the leaders and on the gateway.
A lower priority at the leaders was not built, because the gateway's own decoding would remain. A loop that has only long reads does not yield.

Three one-loop nodes shared six busy CPUs, with 300,000 rows and twelve scanning clients. Each row is one run. Cells give p50 and p99 of reads by key in ms, and scans a second.

| Rounds | Alone | Table scans | Index scans |
|---|---|---|---|
| Unlimited | 1.4; 8.9 | 10.5; 179; 4.7 | 13.3; 59; 10.1 |
| 64 KiB | 0.7; 5.5 | 0.9; 26; 2.2 | 1.1; 29; 5.0 |
| 24 KiB | 0.8; 5.7 | 1.0; 14; 2.2 | 0.6; 37; 3.9 |

Scans run at half their rate meanwhile. Smaller rounds did not help index scans, so their pages were limited too. In one run of the final form, table scans still raised the p99 from 4.6 to 24 ms, against a goal of three times.

**Wrong guess.** The change was reverted once, because `WideRowTest.setNullThatNeedsTransactionsRunsFewAtATime` then saw no reservation for reads, and the small rounds seemed to escape the budget.
The test measured the wrong memory class. Its lower bound had held only because of the DELETE's own scan.

## What remains in the tail

Nearly all slow reads beside table scans came in the first two seconds, or when the scans began again together: an unlimited scan first tries all partitions in one round, which does not yield.
I first suspected a leak, because the gateway promoted 24 MB in each young collection beside index scans. Class histograms during table scans showed a constant heap, and a marking cycle freed all of it.

In three later runs, table scans raised the p99 2.1, 2.6 and 2.5 times, and tenant scans 3.6, 2.7 and 3.4 times. The two worse runs had 15 scans a second instead of 2, so some scans did not yield.
A likely cause, not checked: a loop yields only to its own short statements, and all four readers may have been on the other one.
