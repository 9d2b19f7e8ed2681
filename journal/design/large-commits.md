# Large and slow commits

## One task for a whole pass

A commit yielded its loop between its passes, but each pass over 100,000 rows was one task. To find them, a probe counted the bytes that each
event of the simulator allocated, and sampled its stack. Allocation needs no counter in the passes, so it also finds those that nobody suspects.

| Statement, 100,000 rows on 64 partitions | Largest task before, three nodes | After, one node |
|---|--:|--:|
| `INSERT` with a foreign key and a UNIQUE key | 143 MB | 17 MB |
| `UPDATE` of a plain column | 48 MB | 13 MB |
| `UPDATE` of both keys | 202 MB | 25 MB |
| That `INSERT` in a block | 74 MB | 24 MB |

The two 24 to 25 MB tasks built the buffer's lookup for a UNIQUE index, which was sliced afterwards. I had expected the gateway's checks to dominate. But the largest task sorted and
encoded all prepares, and the next ones were those of replicas that received their whole share at once. Slicing the sender alone would not help those, because a receiver handles
whatever has arrived. So prepares and outcomes have a window, from 32,768 writes on; its effect on such a commit's duration was not measured.

Still one task each: a partition's own share, a window of 16,384 row locks, the release of a transaction's locks and buffer, and the checks that read ancestors or a block's history.

## 40003 under overload

With 200 clients on 512 MB nodes, `bench stress` got 40003 for updates of one 5 MB row, although no node had failed. The code had two ways to lose such an outcome.
The gateway gave up after 10 s. And a partition forgot outcomes 5 to 10 s after the attempt *began*, so a prepare that was dropped and repeated
could be told "unknown" although it had never run. I did not determine which of the two occurred.

| Option | Verdict |
|---|---|
| A longer timeout alone | Repeats a large prepare, and the outcome is forgotten meanwhile |
| Ask for the vote only if the leader answers a ping within 2 s | Built first, so that an outage would still be reported early. Two runs passed. A third, on four busy CPUs and with pauses for heap dumps, got 40003 five times |
| Keep outcomes for 30 s always | Six times the memory at the highest commit rate |
| Each gateway reports its oldest open attempt | Exact, but it costs every commit, and the report travels with the requests that are being dropped |
| Ask for the vote during another 15 s, and keep outcomes longer on a loop that sees late attempts (chosen) | Nothing changes on a healthy node, but a real outage gives 40003 after 25 s instead of 10. The extension covers at most 50,000 attempts for each loop |

## The limit on a small node

A transaction counts three times its bytes: as values, as encoded rows, and in the request. With a third of a 512 MB node's budget, an insert of 8 MB was refused
by 4%. The share is now three eighths, like that of the message which may carry such an insert; the total that all classes get is unchanged. A block of 27 MB stays refused there. It would
need 93 MB of a 77 MB budget before any replica had prepared it, so only spilling both the buffer and the prepared writes would admit it.

## Results

Three nodes of two loops on four CPUs that other jobs shared, one run each. "Before" precedes the smaller backlog of the log and the removal of the ping.

| Workload | 512 MB | 1 GB |
|---|---|---|
| The twelve reproductions of the stress review, before | Eleven pass. The block of 27 MB gets 54000 | All pass |
| `bench stress`, 48 clients, before | Passes | Passes |
| `bench stress`, 200 clients, before | Two runs on six CPUs pass. One exhausts a heap ([write-stalls.md](write-stalls.md#no-stall-at-all)) | Passes |
| `bench stress`, 200 clients, after | Seeds 1 to 4 pass | Not run |
