# A stored chain of over 100 operators gets 54001 (open)

**Found by** an independent model tester (operator's tools).

**Symptom.** A `CHECK` or an index on `a + a + ...` with 120 operands is refused with 54001, without effect. A `SELECT` accepts the expression.

**Cause.** The stored text has parentheses around each operator, and is parsed again under the limit of 100 levels.

**No fix was tried.** The limit bounds the parsing time, and fewer parentheses would change the text of stored definitions and dumps.

**Test.** `SessionCompatibilityTest.storesAChainOf120Operators` is expected to fail.
