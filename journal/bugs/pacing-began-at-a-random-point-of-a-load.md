# `PacketCountTest` depended on the phase of the estimator's window

- **Found by:** A model developer, who saw the test near its bounds.
- **Symptom:** The test passed, but two of six cluster seeds exceeded its bound on frames. Any change of timing draws a new phase, as a new seed does.
- **Cause:** The load begins at some point of a window of 100 ms, and the heartbeats align those of all nodes. A late first estimate leaves a longer backlog, which raises the early p99. An early one ends the strong pacing sooner, and the steady state has 5.25 frames a request, above the bound of 5.
- **Fix:** A window also ends after four times the previous one's frames, and at least 400. A frame costs five times the congestion delay instead of four, which is within the [flat optimum](../design/pacing-controller.md) of real machines. The test is unchanged.

| Variant | Seeds | Early p99 of reads; bound 30 ms | Of updates; 40 ms | Frames a request; 5 | p50 of reads; 11 ms |
|---|--:|---|---|---|---|
| Before | 6 | 19.3 to 28.7 | 26.7 to 39.6 | 4.84 to **5.13** | 9.4 to 9.9 |
| A cost of 6 alone | 3 | 22.8 to **35.6** | 33.4 to **49.7** | 4.34 to 4.65 | 10.1 to 10.9 |
| Windows of 50 ms, and a cost of 5. The later p99 exceeds its bound | 2 | 20.0 to 22.0 | 27.7 to 33.2 | 4.96 to 4.99 | 9.7 to 9.8 |
| The frame limit, and a cost of 6 | 2 | 21.1 to 21.7 | 29.8 to 30.0 | 4.58 to 4.65 | 10.0 to 10.1 |
| **The frame limit, and a cost of 5** | 6 | 20.0 to 21.9 | 27.2 to 31.3 | 4.72 to 4.88 | 9.7 to 9.8 |

- **Cost:** Under this congestion the p50 of reads and lists is about 2% higher. It was not measured on machines.
- **Still near:** The steady state has 5.03 to 5.13 frames, so that bound still holds only during the recovery. The calls of single requests were the same in all seeds, and their round trips within 0.1.
