# The shared connections and the pacing controller on separate machines

## The questions, written before the runs

The simulator says that the new controller lowers the latency at 50,000 requests/s by a third. But its network is a formula that I fitted to five figures, and its threads never wait for a CPU.
Local nodes cannot replace it: loopback packets are cheap, this kernel has no `netem`, and 48 nodes on 32 cores saturate the CPUs near 20,000 requests/s.

1. Does the queueing delay of a real tunnelled network separate into jitter and congestion, as the controller assumes? Which cost of a frame, and which share of relayed messages, is best there?
2. Do the hand-offs to an I/O loop cost more than they save, and on which CPUs should it run?
3. Are p50 and p99 lower than those of release 0.3.0, and where do a request's milliseconds then go?
4. Do the return of a node and of a zone still stall everyone?

The answers depend on the 35 rarely used links of each node, so the cluster needs its 48 servers. Eight generators and 10 million rows are enough.
