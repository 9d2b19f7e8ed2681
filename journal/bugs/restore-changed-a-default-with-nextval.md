# A restore changed an outdated default that calls nextval

- **Found by:** An independent model tester (operations).
- **Symptom:** The default `substring('order ' || nextval('s') from '^.*?(\d+)')` of 0.2.0 gave `1234` in the source, and `1` after a dump and a restore.
- **Cause:** A relation's name binds only with a catalog, so such a default was never analyzed, or marked as outdated.
- **Fix:** The analysis replaces each call of `nextval` and each cast to `regclass` with a typed NULL.
- **Cost:** None.
- **Test:** `OutdatedDefinitionTest.dumpMarksADefaultThatNamesARelationOnlyIfItIsOutdated` failed before the fix.
