# A CHECK with text search or an interval's text stopped a restore

**Found by** an independent model tester, who checked the change of text search.

**Symptom.** Release 0.4.0 stored `('a', 'a:*')` under `CHECK (p <> q)` on two `tsquery` columns. After the upgrade, the dump succeeded and its restore failed with 23514.
So did a check with `to_tsvector` of adjacent e-mail addresses, and, in any release, one that reads the text of an interval under another `IntervalStyle`.

**Cause.** The change of text search rebuilt the indexes, but left the checks validated. The dump did not test them against the rows, nor those of intervals.

**Fix.** The dump also tests the checks that name a search function or read a `tsquery` or `interval` column, under the default `IntervalStyle`. A violated one becomes `NOT VALID`.

**Rejected.** Validating the checks again during the upgrade: it has the same effect on writes and dumps, but needs a new version in each stored check, and a domain's check has none.

**Cost.** A dump reads each table with such a check once more. A dump that 0.4.0 wrote needed [a fix of the restore](released-dump-needed-an-edit.md).

**Tests.** `DumpTest.dumpsSearchChecksThatRowsOfTheLastReleaseFailAsNotValid` and `dumpsACheckThatDependsOnTheIntervalStyleAsNotValid`.
