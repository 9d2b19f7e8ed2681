# A GRANT refused a concurrent login

**Found by** an independent model tester (clients and connectors). 0.2.0 has it too.

**Symptom.** A login got 28000 if a `GRANT` to its role committed during the SCRAM exchange.

**Cause.** A new session required the whole role to be unchanged, including its privileges.

**Fix.** It requires the same id and secret, and the current `LOGIN` attribute. Privileges were already read from the current catalog.

**Test.** `ConcurrentLoginTest.grantDoesNotRefuseTheLogin`, which failed before the fix.
