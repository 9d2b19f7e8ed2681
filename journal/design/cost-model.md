# Costs and statistics

**Problem.** With fixed selectivities all indexes looked alike, so a new index on `status` captured a tenant's join: 3 ms became 873 ms.

**Costs minimize the worst loss, not the mean time.** A plan is shared by all tenants, and their sizes differ by four orders of magnitude. A needless lookup loses a
constant factor, and a needless scan a factor that grows with the table. So:

| Rule | Rejected, and why |
|---|---|
| An index row costs 1.5 scanned rows, and no value selects more than 30% | The real ratio, which is near 10. With one tenant above 10% of a table, all others would get its scan |
| Selectivity is that of the mean value | That of the mean row, which looks like the cautious choice. With one tenant at 90% it rates `workspace_id` below `status` |
| An ordered scan under `LIMIT` costs a tenth | PostgreSQL's share of limit over matches. It serves a huge tenant's feed from the index on time, and makes an idle tenant's read all of that index |
| A range has a fixed surcharge over a key | None: an assumed ten children then beat a list of 20 primary keys |
| A selective lookup always beats a hash join, and a long join by primary key caches its rows | Hashing a table that the statistics call small, which gives 54000 when they are stale |

The price is the third row: a huge tenant's newest comments still cost all of its comments.

**Statistics are sampled by each node, on demand, and never stored.** There is no format, no rollout and no leader's job. A plan without a choice, as all of the
benchmark's are, holds no statistics and starts no sample. Sharing one sample through internal rows would save reads on large clusters; it is not needed yet.

| Estimate | Chosen | Rejected, and why |
|---|---|---|
| Keys in a range | A random walk that halves the key space, with two pages of 16 keys a step. It needs no new request | Counting, at 700,000 rows a partition. Extrapolating from the first page, which one `setval` misleads by any factor |
| Distinct values of an indexed column | The same walk counts the entries of 16 sampled values, and each sampled row stands for 1/count values | Estimators on the sample alone: among 1,000 of 3 billion rows no project repeats, whether it has 10 rows or 10,000 |

The rejected options were reasoned about, not measured. `TenantQueryTest` bounds the errors for four kinds of keys with one huge tenant.
One walk for each value was not enough: across a gap in the ids it estimated 992 rows for 4,000, since a mean of reciprocals follows the lowest count. A column now gets 48 walks.

**Not done.** There are no histograms and no common values, since plans do not see their parameters.
