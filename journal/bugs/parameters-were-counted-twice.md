# A lone statement with large parameters always got 40001

**Found by** an independent model tester (clients and connectors).

**Symptom.** On an idle 512 MB node, an `INSERT ... RETURNING` with 8,000 parameters of 1 kB got 40001 on each attempt, as did `<> ALL` with a million ids. 0.2.0 ran both.

**Cause.** The parameters counted in `client_input` for their message, and again in `scans` for their portal.

**Fix.** The unnamed portal omits what its message's reservation covers. That reservation lasts until the next Execute, Sync or Flush has ended, when the portal counts in full.

**Cost.** A client that stalls after a large Bind is subject to `client_stall_timeout`, as after a large Parse.

**Open in 0.3.0.** The million ids now get 54000: their hash set, which 0.2.0 did not count, takes 36 MB and exceeds the share. Two million still get
[40001](statement-competes-with-itself-for-memory.md). A more compact set was not attempted.

**Tests.** `ParameterMemoryTest.reservationOfABindCoversItsParametersUntilSync` and `SessionMemoryTest.countsCoveredParametersOnlyOnceThePortalOutlastsItsMessage`.
`ValueMemoryTest.comparesRowsWithAMillionIds` is expected to fail.

**Resolved after 0.3.0.** The message now counts only its own bytes, and the hash set is a stated limit. See [memory accounts](../design/memory-accounts.md).
