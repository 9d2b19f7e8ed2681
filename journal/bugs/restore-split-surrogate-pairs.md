# `kindb restore` turned some emoji into `??`

**Found by** an independent model tester (operator's tools).

**Symptom.** A restore of 100,000 rows with emoji exited with 0, and 9 rows had `??` in place of one.

**Cause.** pgjdbc's `copyIn` reads a `Reader` in pieces of 65,536 UTF-16 units and encodes each by itself, so a surrogate pair on a boundary became two question marks. We had assumed
that it encodes a stream.

**Fix.** The restore encodes a whole batch and passes bytes. That costs one more copy of a batch of about 1 MB.

**Test.** `RestoreScriptTest.supplementaryCharactersSurviveAtEveryOffset` failed before the fix.
