# An error's schema field was always `public`

- **Found by:** An independent model tester (clients and connectors).
- **Symptom:** A constraint error for a table of another schema named `public`.
- **Cause:** `BackendWriter` wrote a constant.
- **Fix:** `SqlException.withTable` sets both fields.
- **Cost:** Under version 3, the error of a schema change's validation has no schema field, because a released node cannot convert it.
- **Test:** `ErrorFieldsTest`.
