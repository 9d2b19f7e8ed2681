# Differences in what PostgreSQL leaves unspecified

An independent model tester (clients and connectors) compared prepared statements across DDL with PostgreSQL 15. These differences are kept; [two others were fixed](../bugs/sequence-values-differed-in-inserts.md).

| Difference | Cause | Why it stays |
|---|---|---|
| Values are skipped while another session runs DDL | Presumably an attempt that is repeated under the new catalog. The same seeds skipped none without that DDL | Sequences may have gaps. Reusing the values would be wrong: the migration may have called `setval`, and a value drawn before a wait can be lower than one that the statement then reads |
| A Bind with an invalid parameter, for a statement whose result type has changed, gives 0A000 instead of 22P02 | A parameter's error is reported only once the statement's description is confirmed | Both errors are true. The other order could blame a valid value under an outdated catalog |
