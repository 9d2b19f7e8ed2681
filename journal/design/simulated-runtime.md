# The simulated runtime

## Problem

The simulator must run production code, lose what a real crash loses, and be fast enough for 100,000 seeds.

## Choices

- **Only the byte transport, the timers and the threads differ from production.** The order of a turn, call
  dispatch, connection reuse, framing of messages and the hybrid clock are the same classes, and remote messages
  go through their real codecs. A simulated call and its response cost 0.4 to 0.7 µs of real time.
- **A crash interrupts blocking work.** The first design ran each piece of blocking work as one atomic event.
  A log writer writes and syncs in one piece of work, so no crash could ever have torn a write, and recovery
  would have gone untested while appearing covered. Now a crash runs unfinished work up to a random disk operation.
- **`kill` is distinct from `crash`.** After SIGKILL, unsynced writes are readable but still not durable. A node that
  recovers them, acknowledges them and then loses power is a case that a power-loss-only model cannot produce.
- **A loop is busy for up to 100 µs after each turn.** With zero-length turns every message would be handled
  alone, and the batching paths, which carry all real load, would never run.
- **The store is a persistent treap.** Snapshots, flushes and disk copies are then a pointer copy each, where a
  `TreeMap` would be copied for every pinned scan.
