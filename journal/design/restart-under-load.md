# Restarts under load

A restarted node that received a third of the load had a p99 of 4.0 to 5.3 s for 24 s. Without clients of its own, the p99 was 0.3 to 0.4 s, and after a pause of the same length 0.6 s for 12 s.
So the cause is the uncompiled code of the gateway. A synthetic workload on a cluster inside the process now compiles it first, which gave 0.5 s.
