# A domain's CHECK stopped a restore

**Found by** an independent model tester (recovery).

**Symptom.** A row that satisfied `CHECK (extract(hour FROM VALUE) = 1)` of its domain in `Asia/Tokyo` failed its restore with 23514, in KinDB and in PostgreSQL.

**Cause.** A dump made a table's check `NOT VALID` if a row failed it in UTC or later. It did not test the checks of domains, which could not be `NOT VALID`.

**Fix.** The dump tests each such check against every column of its domain, and adds a violated one after the rows, as pg_dump does with an unvalidated check.
For that, `ALTER DOMAIN` accepts `NOT VALID` from cluster version 6, and `VALIDATE CONSTRAINT` validates. A rewrite does not test an unvalidated check against values that already have the domain.

Two siblings had the same symptom, also for a table's check:

- A check of a column whose domain is over `timestamptz` was not recognized as depending on the time zone.
- A check that reads a setting, the user or the database. No test can predict the restore's session, so it becomes `NOT VALID` if it has any row.

**Rejected.** Skipping the domains' checks in the session of a restore: PostgreSQL would still refuse the dump.

**Cost.** A dump reads a table once more for each column whose domain has such a check.

**Tests.** `DumpTest.restoresDomainCheckThatDependsOnTheTimeZone` and the two after it, and the script `unvalidated_domain_checks.test`.
