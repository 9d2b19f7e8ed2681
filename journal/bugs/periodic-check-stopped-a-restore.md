# A CHECK with the time of day, or with a relation's name, stopped a restore

**Found by** an independent model tester, who tried other forms of the checks that depend on the session.

**Symptom.** A dump of a row under `CHECK (due_time > localtime)` restored at first, and failed with 23514 later that day. A check that depends on the time zone never restored if it also had a `regclass` constant, nor did one on the text of a computed interval under `IntervalStyle = iso_8601`.

**Cause.** The dump tests a check now and 36,500 days later, which stands for all later times only if the check is monotonic in the clock. It tested no check with a `regclass`, whose name may not resolve under its empty search path, and recognized an interval only as a column.

**Fix.** A check that reads the time of day, or the clock and a periodic field, is dumped as `NOT VALID` if it has rows. One with a `regclass` is tested like any other, and a name that does not resolve counts as a violation. So is one with `interval`, or with a `time` or `timestamp` column, whose difference is one.

**Rejected.** More sample times prove nothing for an arbitrary period. Deferring every check with the clock in `kindb restore` would not help PostgreSQL, and would accept damaged rows.

**Cost.** A check that reads the clock, and separately the hour of a column, is `NOT VALID` without need. It still applies to later writes. A dump reads a table with a check on a `time` or `timestamp` column once more.

**Limits.** The dump recognizes these checks by their text. It misses a period that arithmetic computes.

**Tests.** `DumpTest.dumpsChecksThatReadAPeriodicFieldOfTheClockAsNotValid`, `dumpsACheckOnTheTextOfAComputedIntervalAsNotValid` and `testsSessionDependentChecksThatNameARelation`.
