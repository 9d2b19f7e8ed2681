# Some extreme expressions differ from PostgreSQL 15

**Found by** random expressions, run on both systems: 50 differences in 712,983 statements.

| Count | Symptom | Cause |
|---|---|---|
| 38 | Other offsets before 1970 in `Europe/Amsterdam` | The JDK's zone rules, as [documented](../../docs/functions.md) |
| 5 | `true IS DISTINCT FROM 1 IS NULL < true` and similar chains are accepted, instead of 42601 | The grammar reads the second predicate, with its cast or operator, as an operand of the first |
| 2 | `right(text, -2147483648)` is empty, instead of the whole string | PostgreSQL's negation of the count overflows |
| 2 | `avg` of 0 and 1e308 succeeds, instead of 22003 | PostgreSQL also computes a sum of squares |
| 2 | `2 IN (a, 1 / 0)` with a constant `a` of 2 fails, as does `NULL - timestamp` with a cast that overflows | PostgreSQL's constant folding removes the failing operand |
| 1 | A difference of timestamps above 292,000 years gives 22008, instead of a negative interval | PostgreSQL's subtraction wraps around |

**Open.** All but the first have an expected failure in `ExpressionCompatibilityTest`. No fix was attempted. For `right`, `avg` and the subtraction, it would copy an overflow of PostgreSQL.
A stricter parser could refuse a stored `CHECK`, and the folding would need constants to propagate out of `VALUES` and through strict calls.
