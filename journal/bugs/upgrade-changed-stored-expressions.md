# After the upgrade, stored expressions disagreed with their index entries

**Found by** an independent model tester (fixes of SQL).

**Symptom.** Release 0.2.0 stored `123` for `order 123` in a unique index on `substring(s from '^.*?(\d+)')`. After the upgrade the expression gave `1`, so a lookup
missed the row and a second `order 123` was accepted. A CHECK with `\p{L}` or `\z` failed every write of its table with 2201B.

**Cause.** The catalog stores expressions as text. The new regular expression matcher and several other fixes changed immutable results, and nothing recorded which rules had built an index.

**Fix.** Each index, CHECK and default records the version of its rules, and is always bound with them (`FunctionRegistry.withSemantics`). An index of version 3 is outdated if `ChangedExpressions` finds
a changed form in it. The planner ignores it, and once version 4 is active `IndexRebuilder` replaces it in an ordinary schema change. A dump marks an outdated CHECK as `NOT VALID`.
The current matcher also accepts `\p`, `\P`, `\z` and `\x{...}`.

**What failed.** The first fix had only the current rules. It refused writes to a table with an outdated index, so a rolling upgrade failed inserts, and SET NULL still wrote entries that older nodes missed.
Rows violated their validated CHECK, and `\Q` gave 2201B. Accepting more syntax would have fixed only the last, and validating again would have refused rows that the application had always written.
The first rebuilder listened only for new catalog versions, and missed the one that a restarted node reads from its disk.

**Cost.** Three fields of format 4, a branch at each corrected rule, and one backfill for each outdated index, whose queries use another path until then. RE2/J is a dependency again, for these definitions only.
A pattern on which it could [hang](regex-case-folding-hang.md) or [exhaust the heap](regex-cache-exhausted-heap.md) goes to the current matcher. Both tests overestimate, so a few patterns that 0.2.0 could run get the current results.

A rebuild that meets duplicates or an invalid pattern is left to the operator. Such an index also [stopped a restore](restore-stopped-at-outdated-index.md).

**Tests.** `ReleasedDataTest` opens data that release 0.2.0 wrote; `rebuildsIndexesWhoseExpressionsHaveOtherResults`, `rowsSatisfyTheirValidatedCheck` and `storedPatternWithQuotedTextEvaluates` failed before their fixes.
`OutdatedIndexTest` runs a rolling upgrade in the simulator, and compares 23 expressions with the results of a 0.2.0 node.
