# Partial messages of thousands of sessions exhausted the direct memory

- **Found by:** An independent model tester (operator procedures).
- **Symptom:** 3,262 sessions that had each sent part of a 31 kB query halted a node of 512 MB with status 70, "Cannot reserve 65536 bytes of direct buffer memory". So did 3,263 with part of a TLS record. No acknowledged row was lost. Release 0.2.0 halts too.
- **Cause:** `FrontendDecoder` and the TLS handler kept incomplete input in its read buffer, here of 64 kB. Nothing counted it unless the message had a reservation in `client_input`.
- **Fix:** Once a batch of reads has ended, the remainder moves to a buffer of its own size. Remainders above 2 kB share a limit of a quarter of the memory budget, apart from all classes. Beyond it, a message is skipped with 40001, and a startup packet or TLS record ends its connection.
- **Rejected, not built:** A reservation in any class would refuse ordinary statements that span two reads whenever large ones fill the budget. A heap buffer moves the failure to the heap. A connection limit that follows from `--memory` would refuse idle sessions.
- **Cost:** One copy of each remainder. On 512 MB, refusals begin at about 650 partial queries of 30 kB, where 3,200 used to fit.
- **Result:** A node of 512 MB served statements beside 16,380 sessions with partial messages, and after 8,000 with partial TLS records. The first case also gives each session a large setting, and now [exhausts the heap](small-sessions-exhaust-the-heap.md) at 5,466.
- **Tests:** `FrontendDecoderTest`, whose `limitsPartialMessagesOfAllConnectionsToTheBudget` was an expected failure, and `BoundedSslHandlerTest`.
