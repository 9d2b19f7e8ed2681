# Three drafts that failed their first merge

Each was parked as one commit without its changes, and finished later.

| Commit | Draft | Why it was parked | Outcome |
|---|---|---|---|
| 41394d10 | Continuous backup, S3 and point-in-time restore | It had passed 80 simulator seeds, but had no result on real processes | [The change log](change-log.md). Later seeds found [a lost entry](../bugs/first-base-open-start.md) and [a wrong restore time](../bugs/restore-time-after-restart.md) |
| 17a44d1e | Bounded restarts of reads, confirmation beside the read, and forwarded lists | A busy list fell from 8.5 s to 0.11 s, but 21 of 450 tests failed | [Read rounds](read-rounds.md) |
| e5a2c696 | One stream for each pair of nodes, and one pacing controller | Three tests failed. It ran on 48 machines, but the generators' result files were lost | [Pacing controller](pacing-controller.md). The tests pass unchanged, since connections are shared only under congestion |

**What failed.** The 48 machines were released before anyone had checked that the generators' files had been copied. Summarize results on the generators, and check the copy first.
