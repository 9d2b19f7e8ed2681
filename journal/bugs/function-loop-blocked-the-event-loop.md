# A PL/pgSQL loop blocked its event loop

Found by an independent model tester.

**How it showed.** A timeout of 1 s took 10 s, and other sessions waited as long.

**Cause.** Each expression had an execution of its own, whose counted work was discarded.

**Fix.** The remainder passes to the caller, which yields by the same measure as a query.

**Cost.** None.

**Test.** `StatementYieldTest.loopsOverLargeValuesYield`.
