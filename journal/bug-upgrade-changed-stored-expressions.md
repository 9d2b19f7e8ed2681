# After the upgrade, stored expressions disagreed with their index entries

**Found by** an independent model tester (fixes of SQL).

**Symptom.** Release 0.2.0 stored `123` for `order 123` in a unique index on `substring(s from '^.*?(\d+)')`. After the upgrade the expression gave `1`, so a lookup
missed the row and a second `order 123` was accepted. A CHECK with `\p{L}` or `\z` failed every write of its table with 2201B.

**Cause.** The catalog stores expressions as text. The new regular expression matcher and several other fixes changed immutable results, and nothing recorded which rules had built an index.

**Fix.** An index created at cluster version 4 records that version. Any other one is outdated if `ChangedExpressions` finds a changed form in it. The planner ignores it, and a unique one
refuses writes with 55000. Once version 4 is active, `IndexRebuilder` replaces it in an ordinary schema change. The matcher accepts `\p`, `\P`, `\z` and `\x{...}` again.

**What failed.** The first rebuilder listened only for new catalog versions, and missed the one that a restarted node reads from its disk. With the data of the old release, a SET NULL
that a transaction had to read still evaluated the invalid CHECK and index of the child. It now skips them, as a background step does.

**Cost.** One field of format 4, and one backfill for each outdated index. Until then its queries use another path. If it is unique, upgraded nodes refuse inserts into its table and updates of indexed columns,
even if no entry really differs. A rebuild that meets duplicates or an invalid pattern is left to the operator.

**Still open.** A CHECK whose result changed is not validated again, and other syntax of RE2 alone, such as `\Q`, gives 2201B.

**Tests.** `ReleasedDataTest.rebuildsIndexesWhoseExpressionsHaveOtherResults` opens data that release 0.2.0 wrote, and failed before the fix. `OutdatedIndexTest` runs a rolling upgrade with restarts in the simulator.
