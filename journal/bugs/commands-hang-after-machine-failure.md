# `kindb dump` and `kindb check` hung after their node's machine failed

- **Found by:** An independent model tester (operator's tools).
- **Symptom:** After a power loss of the `--host` node, both commands still waited 180 s after it had restarted.
- **Cause:** They were waiting for a response, no packet told them of the failure, and their sockets had no keepalive.
- **Fix:** The commands' SQL connections send a probe every 10 s, and fail after five unanswered ones. A read timeout would end long audits and index builds.
- **Limits:** A command with unacknowledged data waits for the retransmission timeout, about 15 minutes on Linux, unless the machine returns. It still waits for a paused process.
- **Test:** `DumpTest.connectionProbesAnIdleNodeWithinSeconds`.
