# Accepted SQL has PostgreSQL's meaning, or is refused

**Problem.** Eight known issues were statements that succeeded with another meaning than PostgreSQL's. One stored a timestamp nine hours off. Each had been left because a
refusal would have broken a statement that the previous release accepted. A refusal now beats a wrong answer.

| Case | Chosen | Rejected, and why |
|---|---|---|
| A prepared `timestamptz` literal | The Parse's zone joins the plan's cache key, but only if the statement has such a literal | The zone in every key: sessions in different zones would share no plan |
| One parameter, two types | 42P08 unless the first type holds the whole input. A row's parameters are bound before its comparison is rewritten | Always 42P08: KinDB infers `text` where PostgreSQL infers `varchar`, so that could refuse valid statements |
| `indkey::int2[]` | An array type that starts at subscript 0. Mixing it with ordinary arrays gives 0A000 | Refusing subscripts of the cast: a subquery hides the cast, and schema tools need `array_position` |
| `SET ROLE kindb` | 0A000 for any role but the session's own | Switching roles: `kindb` is a superuser, so each of its members would gain a privilege that the manual denies it |
| `VACUUM`, `CONCURRENTLY` | 25001 in a block, by the one rule that `DISCARD ALL` and `CREATE DATABASE` now use too | |
| `pg_catalog` in `search_path` | Kept in the path | |
| Modifiers of `CASE`, `coalesce`, `UNION` | The common modifier | |
| A `FETCH` under a row limit | Its remaining rows are buffered | Finishing it when the cursor is next used: two portals would share one position |
| `serial` to identity | 0A000 while the column owns a sequence | Two owned sequences for a column: a format change for one migration |

**Wrong guess.** I first refused only conversions *from* the zero-based type. `indkey::int2[] = '{1,2}'` was then true, because the literal was converted *to* it. PostgreSQL compares the bounds too.
