# `set_config(name, NULL, false)` kept the previous value

**Found by** an independent model tester (clients).

**Symptom.** An application that passed NULL for an anonymous request then read the previous request's user id from its pooled connection.

**Cause.** The function was registered as strict, so a NULL argument skipped the call. In PostgreSQL a NULL value means RESET, and a NULL `is_local` means false.

**Fix.** It now accepts NULL. A custom setting also stays defined, as an empty string, after RESET ALL or the end of a transaction. This costs nothing.

**Test.** `sql/compatible/setting_reset.test`, which also runs on PostgreSQL. It failed before the fix.
