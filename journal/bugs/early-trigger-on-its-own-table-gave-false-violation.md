# An early AFTER trigger that corrected its own row got 23503

**Found by** an independent model tester, with random triggers beside PostgreSQL 15.

**Symptom.** An `AFTER INSERT` trigger named `"Assign"` replaced its row's missing parent with an existing one. The statement failed with 23503.

**Cause.** `EarlyTriggers` let a trigger precede the keys only if it used a parent or descendant table.

**Fix.** Its own table counts too, if that has a foreign key or is referenced.

**Cost.** The inserts of those triggers are not batched.

**Test.** `routines/trigger_name_order.test`.
