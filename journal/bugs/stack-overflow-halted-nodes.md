# A stack overflow in an expression halted its node, and in a CHECK all nodes

**Found by** an independent model tester (stress).

**Symptom.** `SELECT ARRAY[nextval('ids'), ...]` with 8,000 calls halted the node with status 70. So did a pattern of 100 times `^{255}`, and in
a new CHECK it halted every node, again after each restart.

**Cause.** There were three. A promise completed its dependents by recursion, and each suspension of a row adds one to the chain. RE2/J recursed for each
instruction that consumes no character. And nothing between a function and the event loop caught the `Error`, which the loop must treat as fatal.

**Fix.** `Promise` completes a chain in a loop, in the same order as before. That covers every chain, so the four places that the report lists did not need a
change each. The [new matcher](regex-case-folding-hang.md) has an explicit stack. `BoundCall` turns an overflow in any function into 54001, which fails a
statement and rolls back a job. Catching the error in `Promise` was rejected: it could then interrupt an update of replicated state and go unnoticed.

**Cost.** None that we measured.

**Tests.** `PromiseChainTest`, `RegexLimitsTest.longChainOfEmptyMatchesNeedsNoStack` and `ExpressionBinderTest.stackOverflowInAFunctionFailsOnlyItsEvaluation` each
failed with the overflow before the fix.
