# A cascade read the children of UNIQUE keys one range at a time

**Found by** an independent model tester of cascades. The delete of 500,000 tasks, which two empty tables referenced through a UNIQUE column, took 226 s.

**Cause.** The entries under a UNIQUE key are in another partition, so every task became a tombstone with two remote ranges. A level had one read in progress, of three round trips.

**Fix.** A level sets a task aside while its read waits, and continues with the next. A read takes its share of the window, and the first of each range asks for 32 entries.

**Cost.** A remote range of more than 32 entries takes one more read.

**Test.** `CascadeProgressTest.childrenOfUniqueKeysAreReadConcurrently`, in simulated time.
