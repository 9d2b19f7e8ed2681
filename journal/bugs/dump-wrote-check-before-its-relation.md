# A dump wrote a CHECK before the relation that it names

- **Found by:** A model, while it fixed [regclass constants](regclass-default-missed-a-rename.md).
- **Symptom:** PostgreSQL refused a dump with `CHECK (a <> 'p'::regclass::text)` if the table `p` came later. `kindb restore` loaded it.
- **Cause:** Validated checks are part of `CREATE TABLE`, and PostgreSQL resolves the constant at once. Only defaults were postponed.
- **Failed attempt:** Adding the check last broke `kindb restore`, because a validation job cannot resolve a relation.
- **Fix:** Such a check is added after all tables, before the rows. One that names a secondary index is added last.
- **Cost:** A check that names a secondary index is restored as `NOT VALID`.
- **Test:** `BackupTest.postgresLoadsRegclassCheckOfARelationThatIsDumpedLater`, an expected failure until this fix, and `DumpTest.restoresCheckThatNamesAnIndex`.
