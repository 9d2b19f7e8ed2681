# Accepted values break a dump or its restore (open)

- **Found by:** An independent model tester (operator's tools).
- **Symptom:** A dump with the `jsonb` number `1e1500` exits with 0, and its restore stops at those 1,501 digits. Constructed `json` of depth 501 and a timestamp rounded to the year 294277 do the same. A `numeric[]` of ten `1e131071` fails the dump.
- **Cause:** Limits apply to input text, and not to stored values or their output. This is inferred from the code, and no fix was attempted.
- **Test:** `StoredValueTextTest` is expected to fail.
