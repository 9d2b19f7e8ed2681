# A client that vanished during a statement kept its locks

- **Found by:** An independent model tester (clients and connectors).
- **Symptom:** A row stayed locked for 940 s instead of 120 s.
- **Cause:** Linux sends no keepalive probe while data is unacknowledged.
- **Fix:** `AcknowledgementTimer` reads `TCP_INFO`, and closes a connection that is retransmitting and has received nothing for the keepalives' total time.
- **Failed attempt:** `TCP_USER_TIMEOUT` [reset live clients](paused-client-is-reset.md).
- **Cost:** One timer for each connection.
- **Test:** `AcknowledgementTimerTest` checks the rule. It drops no packets.
