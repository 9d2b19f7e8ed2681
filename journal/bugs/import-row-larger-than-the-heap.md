# A large source row ended the importing node

**Found by** an independent model tester.

**Symptom.** A value of 150 MB in the source ended a 512 MB node, and again after its restart.

**Cause.** pgjdbc allocates a whole COPY message, and has no setting that limits it.

**Fix.** `MessageSizeLimit` refuses a message at its header. It is inserted above TLS through two private fields of the driver, so a driver upgrade can break it, which the test would show.

**Test.** `ImportTest.rowLargerThanTheHeapStopsTheImportAndNoNode`.
