# A fill beside a wide added default gets 54000 (open)

- **Found by:** A model developer, in the simulator, when the control of another test failed.
- **Symptom:** A fill of 12,000 rows failed after their table had gained a default of 4 kB. With 2 kB it succeeded.
- **Cause:** Not traced. Probably a page is bounded by its stored bytes, which omit the default.
- **Not attempted:** The statement fails without an effect.
- **Test:** `OnlineMigrationTest.fillBesideAWideAddedDefaultHasNoSizeLimit`, an expected failure.
