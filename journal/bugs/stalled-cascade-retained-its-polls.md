# A stalled cascade retained its polls

**Found by** an independent model tester of scale. Two of five 512 MB nodes were killed during a cascade. A third ran out of heap 160 s later.

**Cause.** Every repetition of a waiting step added a callback to its tombstone, which held the whole request. `AwaitRows` and `AwaitSteps` did the same. A batch that waited
for a prepared transaction got another batch behind it for each repetition.

**Fix.** A tombstone keeps only the unanswered steps that wait for it. Other polls wait in a `CallbackScope`, which removes their callbacks at the timeout. A step is not
started while a batch has been waiting for its row for 2 s.

With two of five 1 GB nodes down for ten minutes during a cascade of 500,000 rows, the largest live heap went from 59 to 66 MiB, and the cascade ended 27 s after their return.

**Cost.** Such a step is repeated up to 0.5 s later.

**Test.** `StalledCascadeTest` counts the leaders' reachable objects after 20 and 140 s of a stall.
