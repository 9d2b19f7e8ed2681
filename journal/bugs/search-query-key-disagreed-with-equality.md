# A key of type tsquery disagreed with `=`

**Found by** an independent model tester of the change of text search.

**Symptom.** With the primary keys `'rat'` and `'rat:A'`, `DELETE ... WHERE query = 'rat'` removed both rows. `UPDATE ... FROM` updated only one of them.

**Cause.** Equality was corrected to ignore weights and prefix flags, and the stored key kept them.

**Fix.** The columns of such a key bind as `SqlType.TSQUERY_KEY`, which compares as the key does, and as all queries did in 0.4.0. A type follows a value through views, joins, subqueries and groups, so no operator needs a case. Conditions use the key again.
A new key gives 0A000, since it would accept rows that PostgreSQL refuses. A session that loads a dump may create one.

**Rejected.** A key without the flags cannot hold the rows of 0.4.0, so it would need this rule beside a second stored type.

**Cost.** An import, or a dump of pg_dump, with such a key is refused. A stored expression, and a comparison of a unique index's expression, still ignore the flags.

**Test.** `SearchQueryKeyTest`, and `ReleasedDumpTest.restoredKeyOfSearchQueriesSelectsOneRowAndIsDumpedAgain`.
