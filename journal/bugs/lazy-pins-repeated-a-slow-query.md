# Lazy pins repeated a slow query until it got 40001

- **Found by:** An independent model tester, who read [that change](slow-lists-pinned-every-partition.md) before its release.
- **Symptom:** A query read a row, worked for 12 s, and then scanned a table or read a busy row. Without a fault, it got 40001 after 49 s. Release 0.4.0 answered in 25 s. With 1.5 s of work and a scan, it took 8.5 s instead of 4.2.
- **Cause:** Each attempt began with a lazy pin again, even if the previous one had shown that the query needs a full one. Three such attempts outlasted the 30 s for restarts.
- **Fix:** A statement remembers that it needs a full pin: once it has exceeded the number of reads, has asked for a global snapshot in its body, or has lost its snapshot after 10 s.
- **Rejected without a trial:** A full pin for every statement that is 10 s old. After a stall, all waiting lists would then pin every partition again.
- **Cost:** A small query of over 10 s pins every partition once it has lost a snapshot, as in 0.4.0.
- **Test:** `LazyPinTest.slowQueryLosesNoAttemptToALazyPin`.
