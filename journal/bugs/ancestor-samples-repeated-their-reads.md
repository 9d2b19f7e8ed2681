# Samples of inserts read the same ancestors repeatedly

**Found by** an independent model tester of the cascade fixes, before their release. After one insert below a cycle of 3,000 rows, an idle node sent 523,000 requests in 40 s.

**Cause.** A [sample's walk](other-inserts-hid-a-doomed-chain.md) forgot its ancestors after every 1,024. So it followed diamonds and cycles again, up to its limit of a million reads.

**Fix.** The walk keeps 64-bit hashes of up to 90,000 keys that it has read.

**Cost.** Up to 1 MB for each running sample.

**Test.** `CascadeProgressTest.sampleReadsACycleOfAncestorsOnce`.
