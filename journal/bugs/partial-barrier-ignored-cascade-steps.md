# A list showed a deleted row beside later writes

- **Found by:** The scenario `SNAPSHOTS`, in 1 of 300 seeds, after [the first fix of partial barriers](partial-barrier-ignored-prepared-commits.md).
- **Symptom:** A parent's delete was acknowledged as complete, and its client then updated another row. A list that overlapped both showed the update, and also the deleted child (I19).
- **Cause:** No barrier delayed a cascade's steps. A global one orders them through their root, whose vote and acknowledgement it delays. A partial one did not include the root's partition.
- **Fix:** A barrier on key ranges expires when a write that it has neither delayed nor reported gets its timestamp. That covers every source of writes, also future ones.
- **Test:** `RangeBarrierTest.expiresAtACascadeStepThatDeletesItsRow`, and the mutation `range-unreported-write`.
