# A repeated init gave the cluster two ids

- **Found by:** An independent model tester (operator's tools).
- **Symptom:** After every node had lost `control/image` and `kindb init` was repeated, an added node stayed unreachable. If the first node had been replaced before, its valid store was discarded and no partition had a leader.
- **Cause:** `init` treated stores with replicas as empty. It drew a new cluster id and numbered the nodes by address, while the metadata group kept the former id and numbers.
- **Fix:** A store that has had an image refuses the reservation of `init`. If no member admits it within 10 s, it rebuilds the image from the checkpoint and the committed entries of its own metadata replica. The other nodes join through it, so `control/peers` lists the metadata voters first. The operator does nothing.
- **Rejected:** Recovering at once, without asking the members first. A removed node would then not learn that it must discard its store. Keeping the id in `control/identity` would not restore the node ids.
- **Cost:** A node that is not admitted in time reads its WAL twice. No format changes.
- **Test:** `ImageRecoveryTest`.
