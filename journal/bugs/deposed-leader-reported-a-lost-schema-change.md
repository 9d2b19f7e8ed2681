# A deposed leader reported a lost schema change

- **Found by:** Simulator seed 280504, at commit 7c28715e, in a sweep of 5,000.
- **Symptom:** An insert got 55000, "may be incomplete", in a cluster that had lost nothing, and a node logged that a table was incomplete. An operator would have rebuilt it.
- **Cause:** A deposed leader received delayed rollouts with a gap between them. It proposed a fence with incomplete relations, and refused requests by that fence, although it could never commit.
- **Fix:** Until that fence has committed, the refusal is `PartitionBehind`, which the gateway retries, and nothing is logged.
- **Cost:** None.
- **Test:** `IncompleteRelationTest`. The seed passes on that commit with this change.
