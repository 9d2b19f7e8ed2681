# Slow lists pinned every partition, and so slowed all others

- **Found by:** A model developer, in a simulated zone loss near the cluster's capacity.
- **Symptom:** The cluster served 37 of 6,000 requests a second, and statements took over 20 s.
- **Cause:** Each global snapshot that lasted a second sent a pin and its release to every partition, also that of a list of 20 rows.
- **Fix:** A query that can be repeated, and has made fewer than 256 reads, pins only the partitions that refuse a read. See [the measurements](../design/zone-loss-collapse.md).
- **Cost:** Such a query restarts if it reads a changed row more than 3 s after its snapshot. Its fourth global snapshot is pinned everywhere, or [an earlier one](lazy-pins-repeated-a-slow-query.md).
- **Test:** `LazyPinTest`.
