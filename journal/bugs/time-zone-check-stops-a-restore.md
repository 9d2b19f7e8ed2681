# A CHECK that depends on the time zone stops a restore (open)

- **Found by:** An independent model tester (operator's tools).
- **Symptom:** A row that satisfied `CHECK (day = at::date)` in `Asia/Tokyo` fails its restore with 23514. PostgreSQL refuses the dump too.
- **Cause:** A restore runs in UTC, and no row records the zone of its writer.
- **Rejected:** Dumping every CHECK that is not immutable as `NOT VALID` would change the schemas that restore correctly now. It was not implemented.
- **Workaround:** Put the writer's zone in the dump's `SET TimeZone` line.
- **Test:** `DumpTest.restoresCheckThatDependsOnTheTimeZone` is an expected failure.
