# Other inserts hid a doomed chain that was growing

**Found by** an independent model tester of cascades. An importer appended to a chain whose first row was deleted, while four sessions inserted unrelated rows. 117,000 rows were
accepted below the deleted row, and the cascade did not end.

**Cause.** A loop examined the ancestors of one inserted row per second. With 2 doomed commits among 2,000, it nearly always chose another.

**Fix.** Each inserted row is also a sample with a probability of 1 in 256, at most one in a commit and table, so other traffic does not lower a chain's chance. Up to four samples
of a table run at once, and a walk forgets the ancestors that it has passed.

**Cost.** In the background, a 256th of a row's depth in reads for each insert into a self-referencing table. Other deep chains that grow quickly can occupy the four walks, and delay the discovery.

**Test.** `CascadeProgressTest.otherInsertsDoNotHideADoomedChain`.
