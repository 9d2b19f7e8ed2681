# `PARTITION BY` typed a repeated parameter before `ORDER BY`

- **Found by:** An independent model tester (fixes of SQL). Release 0.2.0 has it.
- **Symptom:** `OVER (PARTITION BY due_on <= $1 ORDER BY sent_at <= $1::timestamp)` made `$1` a date, so the ranks were wrong.
- **Cause:** The keys were bound in their sort order. PostgreSQL binds `ORDER BY` first.
- **Fix:** `CallBinder` does too. It has no cost.
- **Test:** `ParameterOrderTest.windowOrderPrecedesItsPartition`.
