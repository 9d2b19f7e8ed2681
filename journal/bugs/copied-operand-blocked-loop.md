# Nested NULLIF, CASE or IN over mixed types blocked an event loop

**Found by** an independent model tester (fixes of SQL).

**Symptom.** 32 nested calls of `nullif(date, timestamp)` got no response, despite `statement_timeout`. [The pairwise comparisons](common-type-for-all-comparisons.md) caused this; no release had it.

**Cause.** One bound operand appeared several times in the tree, so each later pass was exponential in the depth. The binder's limit had counted it once.

**Fix.** Copies of more than 20,000 nodes in all give 54001. That limit is the cost.

**Test.** `ExpressionBinderTest.boundsCopiesOfAnOperandThatIsComparedInSeveralTypes` failed before the fix.
