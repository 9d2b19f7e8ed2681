# What the restart rule, the accounts and the restructuring cost the mix

The mix had to be no slower after this work. Release 0.3.0 (512b276f) and commit 2308b68b alternated, with the command in [Performance](../../docs/performance.md#one-machine).

| | 0.3.0 | 2308b68b |
|---|---|---|
| Saturated, requests/s | 73,379; 83,376; 72,082 | 67,408; 52,306; 70,023 |
| CPU for each request then, µs | 129; 112; 133 | 141; 174; 136 |
| PostgreSQL in the same runs, requests/s | 59,889; 66,493; 51,608 | 66,047; 41,277; 65,282 |
| At 40,000 requests/s: p50, ms | 1.33; 1.20; 1.49 | 1.43; 6.66; 1.33 |
| p99, ms | 6.5; 5.6; 6.8 | 7.1; 619; 6.5 |
| Time that the CPUs waited for the host, s | 4; 1; 132 | 1; 283; 5 |

**The requirement is missed.** Every new run saturates below every old one, by 5% between the medians and by 12% between the quiet runs. At the fixed rate, the medians are close.

The changes were not timed one by one, and the cause is unknown. The suspects are guesses:

- A saturated node can report a slow event loop, and pass on its leaderships.
- The leader of a deleted row reads its child ranges twice.
- Each message and statement updates memory accounts.
- Before-images are recorded at the proposal, and an index's changes are computed as lists.
