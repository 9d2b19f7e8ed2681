# A range barrier waited for a paused leader

**Symptom.** In `FailoverLatencyTest`, a list took 1.0 to 1.8 s beside a paused or isolated node, in 3 of 15 seeds, against a bound of 1 s. Commit 183597c7, which has the same calls, passed all 15. I did not find which later commit exposed it.

**Cause.** The delegation of a shared barrier and its batched openings are plain calls to a node. No route repeats them, so each waited for its timeout of 1 s, long after the partition had a new leader.

**Fix.** After 100 ms such a call pings its partition, and is abandoned once the route names another leader or none. That is the same as an earlier timeout, so it needs no new argument.

That left 1.1 s in two seeds, which I first missed by reading the output of the older commit. The statement had waited 0.8 s for the failover, and then delegated its barrier to a loop that needed another 0.3 s to correct its own routes. So for 2 s after a node has become silent, a loop runs its barriers itself.

**Rejected.** A second barrier after a fixed delay would double the barriers on slow networks, where one takes 131 ms. The listing of cascades also uses batched calls, but does not ping, since that would be a message for each partition.
