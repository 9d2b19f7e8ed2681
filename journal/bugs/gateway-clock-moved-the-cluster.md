# A gateway with a wrong date moved the cluster's hybrid clock

## Symptom

A model tester set a gateway's clock 10 days ahead for 8 s. For the next 10 days, the cluster's backup could be restored only to the ends of its intervals. It was not released.

## Cause

A gateway's hybrid clock followed its wall clock as a node's does, every frame carries that clock, and no hybrid clock goes back. The first design accepted this, with a note in the manual.
But operators do not control the machines of applications.

## Fix

The gateway reads a metadata voter's wall clock once a second, and clamps its own to the range that the round trip allows.

| Rejected | Why |
|---|---|
| No wall clock, only the timestamps of frames | An idle gateway's clock would lag by over a second, so its reads would meet more uncertain rows, and after a pause its transaction ids would be below the watermarks |
| The last observed timestamp plus monotonic time | It feeds on itself: the fastest of all gateways' oscillators would pull the cluster ahead without a limit |

## Test

`GatewayTest.wrongDateOfAGatewayMovesNoHybridClock`, and the mutation `gateway-clock`.
