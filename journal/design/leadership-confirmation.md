# Confirming leadership for reads

**Problem.** Every read needs a ReadIndex round. The plan was one acknowledgement per node pair, with
an epoch that changes whenever the follower leaves that leader in any group.

**Why not the epoch.** It was not built. Any transfer or move between two nodes would invalidate all
of their groups, which then need a per-group exchange anyway, and at 300 moves a minute that is the
normal state. It also needs a second proof, that each group was following when the epoch was read.

**Choice.** A round is an ordinary Raft message of about five bytes in the turn's batch, so there is
still one packet per pair and turn, and the safety argument is the textbook one. With thin traffic
nearly every read is for a different group, so the list costs one lookup per read on the follower.

| Reads in flight | Confirmations/s | CPU per confirmation, all nodes |
|---|---|---|
| 768 | 268,000 to 364,000 | 3.4 to 4.5 microseconds |
| 24 | 73,000 | 17 microseconds |

The second row is the cost of packets and wake-ups, which an epoch would pay too. The first row bounds
what an epoch could save.

A round goes to one follower of three, preferably one that gets a packet in that turn anyway. A paused
follower costs each loop one delay of 15 to 30 ms, and is then avoided.

Most reads now need no round: see [the read path](read-path.md) and [witnesses](overlay.md).
