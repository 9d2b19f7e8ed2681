# Statements beside PostgreSQL in release 0.1.0

These runs describe release 0.1.0. [Performance](../../docs/performance.md) has the current figures.

KinDB reads by key about as fast as three-copy PostgreSQL 15 or faster, and writes single rows 1.1 to 2.5 times as fast when they
are prepared. It is slower at prepared lists of children, scans, small cascades and schema changes. `scripts/compare-statements` runs
the pgbench scripts of `scripts/statement-cases.sql` on both systems alternately. It does not check answers.

```
scripts/compare-statements load --kindb HOST:PORT,HOST:PORT,HOST:PORT --postgres HOST:PORT
scripts/compare-statements run --kindb HOST:PORT,HOST:PORT,HOST:PORT --postgres HOST:PORT    # three times
scripts/compare-statements report
```

Each cell is the median of three one-second runs with 48 closed-loop clients, at commit 0501f22, after a warm-up pass. The small table has
1,000 rows and the large one 5,000,000. Three KinDB nodes (`--loops 1 --memory 4G`, 256 partitions, 16 clients each) and PostgreSQL
(`shared_buffers=1536MB`, `max_wal_size=768MB`) had the same three virtual CPUs of an AMD EPYC, and pgbench two others.

Other jobs loaded the rest of the machine. In the median cell, the worst run reached 92% of the median for KinDB and 90% for
PostgreSQL, and in the worst cell 26% and 61%. **These runs understate PostgreSQL on the large table**; see [longer runs](#longer-runs).

| Scripts a second, KinDB / PostgreSQL | small, simple | small, prepared | large, simple | large, prepared | Ratio |
|---|--:|--:|--:|--:|--:|
| SELECT of a constant | 187,113 / 110,252 | 183,020 / 106,387 | 161,348 / 96,766 | 164,025 / 117,366 | 1.4 to 1.7 |
| SELECT by key | 103,992 / 48,147 | 98,154 / 77,452 | 77,856 / 16,250 | 87,232 / 34,419 | 1.3 to 4.8 |
| SELECT by 5 keys | 42,601 / 21,202 | 58,807 / 59,677 | 47,551 / 13,716 | 50,339 / 26,144 | 0.99 to 3.5 |
| SELECT by UNIQUE key | 107,652 / 55,823 | 108,786 / 85,462 | 79,442 / 35,314 | 68,551 / 72,710 | 0.94 to 2.2 |
| Newest 20 children | 33,725 / 24,251 | 29,468 / 52,833 | 17,677 / 6,107 | 15,748 / 7,836 | 0.56 to 2.9 |
| Next 5 children after a key | 50,583 / 19,683 | 50,680 / 65,586 | 27,417 / 11,271 | 29,130 / 21,155 | 0.77 to 2.6 |
| Count of children | 25,610 / 29,972 | 28,876 / 55,657 | 13,541 / 10,111 | 13,271 / 12,339 | 0.52 to 1.3 |
| EXISTS of a child | 69,579 / 46,390 | 69,526 / 89,921 | 41,336 / 23,276 | 37,427 / 43,542 | 0.77 to 1.8 |
| Join to the parent | 61,091 / 15,385 | 62,637 / 65,775 | 62,846 / 8,703 | 58,136 / 28,466 | 0.95 to 7.2 |
| Range of 20 keys | 25,363 / 20,902 | 43,821 / 51,693 | 11,401 / 16,336 | 28,940 / 18,822 | 0.7 to 1.5 |
| Last 20 rows by key | 5,446 / 36,190 | 5,555 / 52,433 | 6,039 / 36,136 | 6,860 / 78,157 | 0.088 to 0.17 |
| Count of all rows (one client) | 1,688 / 3,951 | 1,524 / 4,113 | 0.567 / 2.11 | 0.582 / 1.99 | 0.27 to 0.43 |
| Filter without an index (one client) | 1,393 / 2,364 | 1,559 / 2,328 | 0.478 / 4.81 | 0.513 / 5.23 | 0.098 to 0.67 |
| GROUP BY over all rows (one client) | 994 / 1,748 | 1,016 / 1,789 | 0.343 / 2.57 | 0.369 / 2.57 | 0.13 to 0.57 |
| INSERT | 9,994 / 5,491 | 10,079 / 6,047 | 9,166 / 5,846 | 12,096 / 5,913 | 1.6 to 2 |
| INSERT of 5 rows | 2,965 / 4,749 | 4,902 / 4,370 | 2,647 / 4,140 | 5,727 / 4,845 | 0.62 to 1.2 |
| INSERT with a serial key | 10,707 / 5,905 | 10,809 / 6,982 | 11,337 / 5,520 | 11,061 / 6,962 | 1.5 to 2.1 |
| INSERT under one hot parent | 10,830 / 5,536 | 10,856 / 6,342 | 10,411 / 5,493 | 11,195 / 6,151 | 1.7 to 2 |
| INSERT ON CONFLICT DO UPDATE | 11,513 / 8,001 | 13,544 / 9,429 | 13,814 / 4,581 | 12,266 / 4,840 | 1.4 to 3 |
| UPDATE by key | 16,077 / 6,599 | 16,739 / 7,518 | 15,755 / 4,293 | 16,370 / 4,358 | 2.2 to 3.8 |
| UPDATE of one hot row | 16,636 / 397 | 25,502 / 479 | 22,927 / 499 | 24,014 / 417 | 42 to 58 |
| UPDATE of a reference | 7,646 / 5,094 | 6,595 / 5,979 | 6,479 / 3,081 | 6,445 / 3,370 | 1.1 to 2.1 |
| UPDATE of a parent's children | 787 / 1,812 | 823 / 1,821 | 1,691 / 628 | 1,630 / 729 | 0.43 to 2.7 |
| Transaction with FOR UPDATE and 2 writes | 3,120 / 2,983 | 3,120 / 3,503 | 4,103 / 2,251 | 4,389 / 2,872 | 0.89 to 1.8 |
| INSERT, then DELETE by key | 6,134 / 3,170 | 5,641 / 3,898 | 6,410 / 2,967 | 6,240 / 3,045 | 1.4 to 2.2 |
| 2 INSERTs, then a cascade to 10 rows | 847 / 1,527 | 1,147 / 1,768 | 859 / 1,622 | 1,178 / 2,132 | 0.53 to 0.65 |
| 2 INSERTs, then a restrict probe of 10 rows | 732 / 1,743 | 912 / 1,809 | 670 / 1,441 | 823 / 1,820 | 0.42 to 0.5 |
| ADD COLUMN, then DROP COLUMN (one client) | 23.1 / 211 | 22.6 / 201 | 23 / 183 | 21.2 / 185 | 0.11 to 0.13 |

## Longer runs

Each run above opens new connections, so each PostgreSQL backend must map the shared buffers again, and the earlier passes have
updated the table. Here PostgreSQL's figure is the last 10 s of a single 25 s run on a freshly loaded and vacuumed table, a few minutes
later. KinDB's figure is the one above.

| Large table, prepared | KinDB | PostgreSQL | Ratio |
|---|--:|--:|--:|
| SELECT by key | 87,232 | 57,507 | 1.5 |
| SELECT by 5 keys | 50,339 | 35,130 | 1.4 |
| SELECT by UNIQUE key | 68,551 | 72,289 | 0.95 |
| Newest 20 children | 15,748 | 21,517 | 0.73 |
| Next 5 children after a key | 29,130 | 34,912 | 0.83 |
| Count of children | 13,271 | 60,943 | 0.22 |
| EXISTS of a child | 37,427 | 71,708 | 0.52 |
| Join to the parent | 58,136 | 49,701 | 1.2 |
| Range of 20 keys | 28,940 | 23,259 | 1.2 |
| INSERT | 12,096 | 7,530 | 1.6 |
| INSERT ON CONFLICT DO UPDATE | 12,266 | 5,547 | 2.2 |
| UPDATE by key | 16,370 | 6,523 | 2.5 |
| UPDATE of a reference | 6,445 | 4,324 | 1.5 |
| UPDATE of a parent's children | 1,630 | 974 | 1.7 |

## The largest gaps

| Statement | Cause |
|---|---|
| Last rows by key; scans of a small table | Keys are hashed, so all 256 partitions are read |
| Scans of a large table | RocksDB's iterator, called through JNI for each row, is 70% of the CPU |
| Count of children, `EXISTS` | No scan is index-only: each entry is confirmed at its row, in another partition |
| Cascade or restrict probe of 10 rows | Each row is inserted and deleted in its own partition's log |
| Schema changes | Each catalog version is rolled out to every partition |
