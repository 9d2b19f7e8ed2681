# A function's SET clause applied outside its call

Found by an independent model tester.

**How it showed.** Other rows of an UPDATE were computed in the function's time zone. Behind a STABLE function its `search_path` lasted until the commit, and a DELETE emptied another schema's table.

**Cause.** The clause changes the session around an asynchronous call. Other rows were evaluated meanwhile, and concurrent calls restored each other's values.

**Fix.** A call that can reach a SET clause is serial, and no row of its statement is evaluated while it runs.

**Cost.** A STABLE function with a SET clause below it no longer overlaps its reads.

**Test.** `routines/row_order.test` and `RandomRoutineTest`.
