# The state of thousands of small sessions exhausts the heap

- **Found by:** A model developer, in the rerun of the case of [partial messages](partial-messages-exhaust-direct-memory.md).
- **Symptom:** About 5,500 sessions that each retained a setting of 30 kB halted a node of 512 MB with status 3, with or without a partial message. No acknowledged row was lost.
- **Cause:** The first 128 kB of a session reserve no memory.
- **Rejected, not built:** Counting them in `sessions` would refuse an ordinary `SET` or a small prepared statement whenever large work fills the budget.
- **Test:** `SessionMemoryTest.settingsOfAllSessionsAreLimitedToTheBudget`, an expected failure.

**Resolved after 0.3.0.** Every byte of a session now counts toward its connection. See [memory accounts](../design/memory-accounts.md).
