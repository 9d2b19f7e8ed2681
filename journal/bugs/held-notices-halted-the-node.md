# Held notices halted the node

Found by an independent model tester.

**How it showed.** 100 notices of 2.5 MB exhausted the direct memory.

**Cause.** They were held by count, and then written at once without backpressure.

**Fix.** At most 32,768 characters are held, and RAISE waits while the client has unread output.

**Cost.** A repeated statement may send a long notice twice.

**Test.** `RoutineMemoryTest.noticesWaitForTheClient`.
