# Where a request waits on 48 machines

## The questions

Written before the runs. A read by key spends 13 ms in its gateway, at a bare round trip of 3.2 ms. How much of that is the wire, the pacer, relays, hand-offs between loops, and the run queue?
Which thread placement and loop count are fastest when another process handles the packets? Do fewer hops or fewer packets win once the hand-offs are cheap?
Local nodes cannot answer these, since their packets pass no tunnel and their hosts withhold nothing. With fewer than 48 nodes, too few pairs need a relay.

Before the last run, on 18 machines: how often is forwarding suspended on real hosts, and how many requests meet an outdated route? Are one or two loops faster than three?
