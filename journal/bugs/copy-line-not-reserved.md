# The incomplete line of a COPY was not reserved

**Found by** an independent model tester (clients and connectors).

**Symptom.** 16 concurrent loads of an 18 MB CSV file with an unpaired quote ended a 512 MB node.

**Cause.** Each buffer grew to 32 MiB outside the budget, and never shrank.

**Fix.** Before it waits for input, a COPY shrinks its buffer and reserves the rest. The buffer grows by half instead of doubling.

**Cost.** Concurrent loads of very long lines can get 40001.

**Tests.** `ValueMemoryTest.countsTheIncompleteLineOfACopy` failed before the fix.
