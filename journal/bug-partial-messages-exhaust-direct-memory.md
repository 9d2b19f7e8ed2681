# Partial messages of thousands of sessions exhaust the direct memory (open)

- **Found by:** An independent model tester (operator procedures).
- **Symptom:** 3,262 sessions that had each sent part of a 31 kB query halted a node of 512 MB with status 70, "Cannot reserve 65536 bytes of direct buffer memory". No acknowledged row was lost. Release 0.2.0 does the same.
- **Cause:** `FrontendDecoder` holds a partial message in a direct buffer, here of 64 kB. A message below 32 kB reserves nothing from `client_input`.
- **Options, rejected without an implementation:** Reserving for short messages would refuse ordinary statements that span two reads whenever large ones fill `client_input`. A heap buffer moves the failure to the heap, and an exact buffer only doubles the number of sessions. A fix needs a memory class of its own, or a connection limit that follows from `--memory`.
- **Test:** `FrontendDecoderTest.limitsPartialMessagesOfAllConnectionsToTheBudget`, an expected failure.
