# A delayed setval follows the next holder of its advisory lock (open)

- **Found by:** An independent model tester (fixes of advisory locks). Release 0.2.0 has it.
- **Symptom:** A proxy delayed `setval('s', 100)` for 13 s, and its session got 40003 and disconnected. The next holder of its lock got 101 from `nextval` twice.
- **Cause:** The request carries no condition on the lock. Only another `setval` supersedes its generation.
- **Not attempted:** The lock's row is in another partition, so the condition needs a distributed commit. A condition on the counter's old value would let `nextval` starve a `setval`. A fix needs a new request that only ends the generation, before the lock passes on.
- **Test:** `AdvisoryLockTest.setvalWithAnUnknownOutcomeDoesNotFollowTheNextHolder` is expected to fail.
