# A dump failed when the reader of its output paused

- **Found by:** An independent model tester (operator's tools).
- **Symptom:** `kindb dump | reader` lost its connection when the reader paused for 75 s.
- **Cause:** The dump's session kept the default `client_stall_timeout` of one minute.
- **Fix:** The dump disables it.
- **Cost:** A stalled dump keeps its snapshot until it is ended.
- **Test:** `DumpTest.disablesTheStallTimeout`.
