# A move of wide rows never finished over a slow link

**Found by** an independent model tester (replication).

**Symptom.** With rows of 5 MB and 50 Mbit/s, an emptied node had no replica after 127 s, although 750 MB were sent for 120 MB of data.

**Cause.** A snapshot chunk never splits a value. It delayed the heartbeats behind it beyond the failure timeout, which cancelled the transfer.

**Fix.** Such a chunk goes in fragments of 128 KiB, one call each.

**Cost.** One round trip for each fragment, and a new field. It applies from cluster version 4 on. A statement's own request or response with a wide row is still one message.

**Test.** `SlowLinkTest`.
