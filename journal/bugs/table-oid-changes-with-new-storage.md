# A table's OID changed with every rewrite and TRUNCATE

**Found by** an independent model tester of drivers.

**Symptom.** Audit rows with `TG_RELID` no longer matched their table, and an advisory lock on a table's OID had two holders.

**Cause.** The OID was the catalog id, and new storage has a new id. A restarted sequence had the same fault.

**Options.** A new field of `Table` needs a cluster version, and would be a third identity. `StreamProperties.id` already survives new storage,
but only for a published table.

**Fix.** `Table.getOid` is that id, and `CatalogDraft` stores it whenever a table gets new storage. A sequence's OID is its `originalId`.
The catalogs, `regclass`, `TG_RELID` and a result's description all use these.

**Cost.** The upgrade changes the OID of a published table that was rewritten, and of a restarted sequence, back to its first one. Secondary indexes
still get new OIDs.

**Test.** `object_references.test` and `DescribeTest.namesTheOidOfARewrittenTable`.
