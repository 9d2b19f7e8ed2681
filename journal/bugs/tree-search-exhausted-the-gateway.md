# The search of a tree with many child tables exhausted its gateway

**Found by** an independent model tester. Four concurrent deletes of 8,000 tasks, which 120 empty tables reference, stopped a gateway of 512 MB.

**Cause.** `DeleteTree` built a range and a condition for each row and child edge, and counted only the entries that it found.

**Fix.** A search reserves its entries and ranges in the pool `tree_deletes`, and has at most eight ranges for each entry of its limit, which bounds the tasks that build and check the conditions. Otherwise the delete takes steps.

**Cost.** None below 128 kB, which is not reserved.

**Test.** `CommitMemoryTest.treeWithManyChildTablesTakesSteps`.
