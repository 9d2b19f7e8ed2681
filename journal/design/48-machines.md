# Release 0.4.0 on 48 machines

## The questions

Written before the run. At the customer's size and rate, with moves and schema changes, what are the latencies? Do a node's and a zone's return still stall anyone?
Is the saturated rate twice that of release 0.3.0 on the same machines, and 1.8 times that of 24 machines? How long does a giant delete take?
The targets name 48 machines, and 24 cannot answer them: there half of the pairs of nodes are replication peers, and here a quarter.
