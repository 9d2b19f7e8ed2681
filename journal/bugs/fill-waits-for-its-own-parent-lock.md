# A fill waits for its own block's lock on a parent (open)

- **Found by:** An independent model tester (histories). Release 0.2.0 has it.
- **Symptom:** After `FOR UPDATE` on a parent, a fill of 12,000 references to it in rows of 1 kB failed after 27 s on a 512 MB node.
- **Cause:** Each batch is its own transaction, and needs a key-share lock on the parent. It times out, and its rows go to the block's buffer.
- **Not attempted:** A batch would have to share its block's locks at the leader, which is a protocol change.
- **Test:** `OnlineMigrationTest.fillOfAReferenceToALockedParentHasNoSizeLimit`, an expected failure. It passes with `FOR NO KEY UPDATE`.
