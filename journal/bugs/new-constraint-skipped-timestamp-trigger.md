# A new constraint made a cascade skip a timestamp trigger

Found by an independent model tester.

**How it showed.** A block deleted a user, another session added a CHECK on `updated_at`, and the nulled rows kept their old time.

**Cause.** The steps no longer ran the trigger, and `SchemaAdoption` compared only its id and columns.

**Fix.** It also compares whether a step can run the key's triggers.

**Cost.** That block gets 40001.

**Test.** `TriggerTest.deleteWhoseStepsWouldSkipATimestampTriggerCannotCommit`.
