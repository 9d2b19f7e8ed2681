# A live client that paused before reading was reset

- **Found by:** An independent model tester (fixes of memory and dumps).
- **Symptom:** A client that read a result of 0.3 to 2 MB after 150 s got ECONNRESET.
- **Cause:** [An earlier fix](vanished-client-keeps-locks.md) set `TCP_USER_TIMEOUT`, which Linux also applies to a closed receive window whose probes are answered.
- **Fix:** `AcknowledgementTimer` replaces the option. It closes a connection only during retransmissions, or after two unanswered probes.
- **Cost:** Window probes are up to 120 s apart, so a client that pauses and then vanishes can stay for four minutes.
- **Test:** `PausedClientTest`.
