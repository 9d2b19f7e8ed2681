# A client that vanished during a statement kept its locks

- **Found by:** An independent model tester (clients and connectors).
- **Symptom:** A row stayed locked for 940 s instead of 120 s.
- **Cause:** Linux sends no keepalive probe while data is unacknowledged.
- **Fix:** Client sockets get `TCP_USER_TIMEOUT`, with the keepalives' total time. With a total of 5 s the lock was free after 7 s. The option also ends a live client whose window stays closed, so it is off while `client_stall_timeout` is timing the output, and in a session that has disabled that or raised it above the total.
- **Cost:** A client that takes nothing for two minutes of a result that is waiting in the kernel's send buffer is disconnected.
- **Test:** `UserTimeoutTest` checks the option. It drops no packets.
