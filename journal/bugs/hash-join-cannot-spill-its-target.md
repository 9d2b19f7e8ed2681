# The hash join of an UPDATE or DELETE could not spill

**Found by** an independent model tester of the planner.

**Symptom.** `UPDATE ... FROM` gave 54000 if its target was the hashed side and exceeded the memory for sorts.

**Cause.** A target row carries its stored version, which `SpillCodec` could not encode.

**Fix.** It encodes a committed version. Each read decodes such a row anew, so nothing relies on its identity. A row that the transaction has written
is known by identity, and still stays in memory.

**Test.** `SpillTest.joinSpillsTheRowsThatItWrites`.
