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

`RecordCodec` composes method handles. Encoding and decoding a message with two nested records took 85 ns,
against 85 to 88 ns for a handwritten codec. The derived one needed two passes of five million
messages to get there (240 ns, then 111 ns, against 141 ns and 87 ns). So no message has a handwritten codec for speed.
