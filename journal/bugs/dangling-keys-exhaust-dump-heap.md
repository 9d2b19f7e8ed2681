# Dangling keys exhausted the heap of a dump

- **Found by:** An independent model tester (fixes of memory and dumps).
- **Symptom:** 1,500,000 dangling keys caused an `OutOfMemoryError` in a heap of 256 MB.
- **Cause:** Since [an earlier fix](dump-keeps-doomed-rows.md), the candidates, a later survey's strings and a copy of its set were in memory together.
- **Fix:** `CandidateKeys` stores each key once, and counts its rows while a survey streams.
- **Cost:** The keys stay texts, because [hashes collide](hash-collision-hides-orphan.md), at an estimated 90 bytes each.
- **Test:** `DumpTest.storesEachDanglingKeyOnce`.
