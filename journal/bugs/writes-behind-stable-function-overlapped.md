# Writes behind a STABLE function or a view overlapped

Found by an independent model tester.

**How it showed.** Increments were lost, and an EXCEPTION block undid nothing.

**Cause.** Safety followed the declared volatility, and the search for called functions stopped at views.

**Fix.** `RoutineAnalyzer` follows functions, views, defaults and triggers. A write that a query reaches only through a non-volatile function's EXECUTE gives 0A000, since that query may already be streaming.

**Cost.** Planning scans the tokens of those bodies, at most 1 MiB.

**Test.** `routines/row_order.test` and `routine_limits.test`.
