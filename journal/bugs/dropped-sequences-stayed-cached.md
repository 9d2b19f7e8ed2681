# Dropped sequences stayed in a node's cache

- **Found by:** A model's review of the code.
- **Symptom:** A node kept an entry for each sequence that it had set or drawn cached values from, until it restarted.
- **Cause:** Nothing removed an entry.
- **Fix:** Once the cache has over 1,024 entries more than the catalog has sequences, it removes those that the catalog lacks. That also covers a sequence whose creation was rolled back.
- **Alternative, not built:** Removing them at each catalog version would make the sequences of an open transaction skip values.
- **Cost:** Such a sequence skips its cached values if the removal happens during its transaction.
- **Test:** `SequenceRequestTest.cacheKeepsABoundedNumberOfSequencesThatTheCatalogLacks`.
