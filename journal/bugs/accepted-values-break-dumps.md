# Accepted values broke a dump or its restore

- **Found by:** An independent model tester (operator's tools).
- **Symptom:** A dump with the `jsonb` number `1e1500` exited with 0, and its restore stopped at those 1,501 digits. Constructed JSON of depth 501 or over a million tokens, and a timestamp rounded to the year 294277, did the same. A `numeric[]` of ten `1e131071` failed the dump. PostgreSQL refused the text of the minimum interval.
- **Cause:** Limits applied to input text, and not to stored values. The JSON parser's limits on numbers and keys, and the length limit of a `numeric` text, were below the range of the values.
- **Fix:** Those three limits cover every value. An assignment to a column applies the other limits (`StoredValues`), and refuses a timestamp that rounds out of range. A dump and its restore use wider limits (`DumpCodec`), for the values of 0.2.0. A dump prints intervals in the ISO style.
- **Rejected:** Limits in the JSON constructors, which would refuse a large `json_agg` that is only sent to the client. A check in `RowConstraints`, which updates by key and rewrites do not pass.
- **Cost:** One more pass over each computed JSON value that is stored; not measured. Copying an excessive value of 0.2.0 to another column gives 54000. Its conversion in a dump or restore can occupy an event loop for seconds.
- **Unchanged:** As in PostgreSQL, an explicit cast to `timestamp(0)` can yield the year 294277. KinDB restores that value, and PostgreSQL does not.
- **Tests:** `StoredValueTextTest`, `DumpTest.restoresValuesBeyondTheLimitsOfInput` and `BackupTest.postgresLoadsTheExtremeIntervals`.
