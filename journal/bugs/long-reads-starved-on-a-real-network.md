# Reads of long key lists starved on a real network

**Found by** `kindb bench history` on five two-core machines with a round trip of 3 ms, at 7be8e35b. Its wide families are read with about 12,000 keys in one statement.
Without any fault, such a read took 2.6 s at the median in one partition and 11 s across partitions, while the mix had a median of 30 ms. With power loss, half of them reached the client's
timeout of 15 s, so 49 cascades were not confirmed within 60 s and the run failed. Local runs had passed, since a round trip costs almost nothing there.

**Causes.**

1. A key list was read in chunks of 256 keys, one after another. That is 47 round trips, each as slow as the slowest node. Earlier releases had that too, and their histories had unconfirmed cascades.
2. Beside short statements, [long reads take turns](../design/long-read-isolation.md) with rounds of 32 KiB, about 100 keys, for each millisecond of the *fastest* recent statement.
   One statement without a round trip therefore gave the smallest rounds on any network, and all long reads of a loop shared about 5,000 keys a second.

**Fix.** The rounds follow the *median* of the short statements, so a round still delays them by a bounded share of their own time. A chunk has up to 2,048 keys, unless a `LIMIT` or a join suggests fewer.

| Round trips for 12,000 keys, simulated | Alone | Beside short statements |
|---|--:|--:|
| Before | 66 | 170 |
| The median | 66 | 65 |
| And chunks that double from 256 to 2,048 | 17 | 22 |
| And chunks of 2,048 from the start (chosen) | 19 | 22 |

With doubling chunks, the same schedule of faults on new machines left 3 of 3,939 cascades unconfirmed instead of 49 of 2,476. The doubling restarted for each table of a `UNION ALL`, and just after
a power loss of all nodes a round trip through cold JVMs took a second. So the row limit now selects the size, which is also less code. For one table that gains nothing.

**Rejected.** The mean of the short statements follows lock waits. The duration of the rounds themselves feeds back: larger rounds take longer, and would grow again.

**Test.** `LongReadTest.longKeyListNeedsFewRoundTripsAlsoBesideLocalStatements`.

**Open.** On fa7061b1, [the same schedule](../design/release-0.4.0-checks.md) left 2 of 4,435 cascades unconfirmed.
