# Leaders near a majority

**Problem.** With one of three zones 30 ms away, that zone kept a third of the leaderships. The median insert of a client in a near zone took 61 ms instead of 5.7,
although the near zones form a majority.

| Option | Verdict |
|---|---|
| A setting that names the preferred zones | Not built. The default would stay slow, and the setting goes out of date |
| The metadata leader collects round trips, and the planner chooses preferred leaders by them | Not built. It balances exactly, but needs a new report, a new input of the planner, and the metadata group |
| Heartbeats carry each node's round trips, and distance is the last component of the rank that already moves leaders off degraded nodes | Chosen |

A voter's distance is its shortest round trip that completes a majority of that group, so five replicas and unequal zones need no further rule, and zone names play no part.
It is distant above twice the best voter's distance plus 5 ms. Leaders also prefer a near follower to confirm reads; otherwise half of the confirmations would still take 30 ms.

The round trip is the connection's lowest recent one, which queueing does not raise. It follows an increase at only 1 ms in 10 s, so a route that becomes longer
takes a minute or two to notice. A faster estimate would take a saturated node for a distant one, which stops being distant as soon as it has no work.

**Result.** Only the simulator has measured it: with one of three nodes 30 ms away, an insert and a read together take under 10 ms for each of 100 keys (`HealthSignalTest`).

**Costs.** The distant zone's leaderships go to random near voters, so the balance is only statistical. The clients of the distant zone lose their third of local leaders.
The placement still names the distant node as preferred, so a gateway that has just started is redirected once.
