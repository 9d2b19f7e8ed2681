# Transport and event loops

## Problem

The budget is about 75 microseconds of CPU per request over three replicas, and a request is several
messages. Whatever a message costs beyond its encoding has to be shared between many of them.

## Measurement

Two runtimes of two loops in one JVM, on loopback with epoll; 100-byte calls echoed; CPU time of all
loop threads per call (both sides together). Three warm runs on a shared 32-core virtual machine.

| Calls in flight | Handled by the receiving loop | Handed to the other loop and back |
|--:|--:|--:|
| 1 | 63 to 73 µs | 128 to 130 µs |
| 64 | 1.5 to 2.0 µs | 2.5 to 2.8 µs |

A batched call costs under 2 µs, so the logic is cheap. An unbatched one costs 40 times as much. The
surprise was the hand-off: I had expected waking another thread to be far cheaper than a TCP round trip,
and it costs the same, about 30 µs per wake-up on this virtual machine. **The number of wake-ups decides
the cost, not the number of messages or bytes.** More loops mean smaller batches, so a node has fewer
loops than processors.

## Choices

- **A connection per pair of same-index loops**, shared by both directions. A group lives on loop
  `groupId mod loopCount`, so with equal loop counts replication never changes threads. One connection per
  node pair would hand off nearly every message on both sides. A connection between every two loops would
  remove the gateway's hand-off too, but multiplies packets by the loop count, and packets are the scarce
  resource between machines. Neither alternative was built.
- **One frame per peer per turn, and one hand-off per target loop per turn.** This is the second row above.
- **One timer for all call timeouts**, set to the earliest deadline and never cancelled by an answer. In
  a steady state it fires once per timeout period. It also keeps cancelled timers out of the simulator's queue.
- **Messages are dropped when a peer's backlog reaches a limit.** Every protocol above must tolerate loss
  anyway, and back-pressure would let one stuck peer stall a loop that serves all the others.
- **The connecting side proves the secret first.** In the first sketch the accepting side answered first,
  which gives anyone who can connect an HMAC to test guesses against.

## Derived codecs

The first `RecordCodec` composed method handles. In a microbenchmark it matched a handwritten codec (85 ns against 85 to 88 ns for
a message with two nested records), which misled me. In the whole mix, codecs took 7.6% of the profile: all lists and sealed types
went through the same three call sites, which saw dozens of targets, and each handle cost two indirect calls and their cache misses.

It now generates one class for each record and sealed interface, with the JDK's class-file API. Lists and nullable components are
inline, and nested codecs are constants. The formats are unchanged. In local profiles of the mix the share fell to about 3.5%.

## The order of a turn

A response went to its client as soon as it was complete, so dozens of system calls preceded the turn's messages to peers. Clients are
now written to last. That saved about 4% of the loops' time in the mix and 9% in a list of children; [the read path](read-path.md#a-second-pass)
has the runs. I also read all clients' sockets before processing any message, to keep each stage's code in the caches. It gained
nothing, and was removed.

## Pausing between turns: not adopted

Below saturation a loop's turns are tiny, so a request pays for several polls, packets and wake-ups by itself. I let each loop sleep
outside `epoll` until 400 µs had passed since its last poll, which also spares the senders their wake-ups. Single runs on a quiet
machine, with the method of `mix-cpu.md`:

| | No pause | 400 µs |
|---|--:|--:|
| Saturated: requests/s, µs of CPU each | 67,900, 168 | 69,400, 161 |
| At 40,000 requests/s: µs of CPU each | 249 | 208 |
| At 40,000 requests/s: median and p99 of a read, ms | 1.8, 14.2 | 3.4, 12.4 |

It saves a sixth of the CPU when CPU is not scarce, and doubles the median. At saturation the turns are long without it.

## Links after a partition, without epoll

TCP doubles its retransmission timeout up to 120 s, so a link stays stalled long after a partition has healed. `TCP_USER_TIMEOUT`
replaces it after 3 s, but Java's NIO cannot set that option, and the first release fell back to NIO on ARM, on macOS, and where the
temporary directory is `noexec`. The ARM library is now included, and both are loaded from the installation, so Linux gets epoll.

For the rest I wanted one portable mechanism in place of the option: acknowledge frames, and close a link that has no acknowledgement. I
rejected that on paper. A response is the last frame of its exchange, so on a large cluster's many quiet links each call would cost two more
packets, and a peer's long pause would close links that the kernel knows to be sound. Closing a link when the peer monitor reports its node
down covers only the replication peers. So only a NIO link pings, after a second without input, and every link answers.

With NIO forced on three nodes and 30 s of silent loss, the first commit came 25.3 s after healing before the change, and 0.9 s after it
(one run each, on a busy machine).
