# The size of a transaction omitted its decoded values

**Found by** an independent model tester (clients and connectors).

**Symptom.** `COPY` of 100,000 rows of 100 one-character fields in a block ended a 1 GB node.

**Cause.** The buffer keeps decoded rows, in which such a field takes about 50 bytes, but counted three times its encoded size.

**Fix.** Decoded values count while they are held. Inserts that stay encoded count them only if they are decoded to find a violation. `kindb restore` limits a batch to 100,000 fields.

**Cost.** Fewer such rows fit one transaction, and a large load with a duplicate key can get 54000 instead of 23505.

**Tests.** `TransactionMemoryTest.countsDecodedValuesWhileItHoldsThem` failed before the fix.
