# Prefix `~` took a whole infix expression as its operand

**Found by** an independent model tester (queries).

**Symptom.** `DELETE FROM tasks WHERE (~flags & 4) <> 0` deleted every row, because it ran as `~(flags & 4)`.

**Cause.** The grammar library parses the operand of a prefix operator at level 18, and applies an infix operator at level 19 with a
right operand at 20 (7, 8 and 9 in a lower bound of BETWEEN). We read these numbers from the generated parser's bytecode. PostgreSQL has
one left-associative level for both.

**Fix.** `GrammarParser` raises the level of a prefix operand by two. Rotating the finished tree was rejected without a trial: in
`1 + ~2 & 3` the `&` has to pass two ancestors, and the parser already does that.

**Cost.** None at run time. A stored expression has explicit parentheses, so it keeps its old grouping and still agrees with its rows
and index entries. The changelog says how to find one.

**Test.** `sql/compatible/prefix_operator_precedence.test`, which also runs on PostgreSQL. It failed before the fix.
