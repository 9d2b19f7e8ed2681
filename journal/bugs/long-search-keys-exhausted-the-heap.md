# A long value in a key condition exhausted the heap

**Found by** a model developer, by reading every operator.

**Symptom.** `WHERE name > ` a string of 20 MB ended a 512 MB node. So did 1,000 lookups of a composite key with one string of 3 MB.

**Cause.** Only stored keys had a size limit. A search key was copied into each request, without a reservation.

**Fix.** A lookup of a key above the limit finds no row without a request. A range reserves its long bounds once for each partition that it reads.

**Cost.** A bound of more than about 1 MB gets 54000 on a 512 MB node with 12 partitions.

**Test.** `OperatorMemoryTest.keysBeyondTheSizeLimitAreNotSent` and a case of `refusesValuesThatExpandBeyondTheShare` failed before the fix.
