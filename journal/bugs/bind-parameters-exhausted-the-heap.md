# The parameters of one Bind ended a node

**Found by** an independent model tester (clients and connectors).

**Symptom.** 30,000 arrays of 100 elements, 12 arrays of a million, or 30,000 times `1e131071` halted nodes of 512 MB to 2 GB with status 3.

**Cause.** Each value had a limit, but their sum was measured only after all had been decoded. A group of pipelined inserts also decoded its first Bind twice.

**Fix.** `ParameterMemory` keeps a running total for a Bind and its group, and an array stops at the element that crosses it.

**Rejected.** The share of `scans` as the limit, since larger parameters work on an idle node. One limit for all statements refused queries with 152 MiB that work, while an insert with 114 MiB had halted the node.

**Cost.** A new limit, of 117 MiB on a 512 MB node, or 164 MiB for a read-only query.

**Open in 0.3.0.** A `jsonb` document of 26 MB with a character above U+00FF halts a 512 MB node: normalizing it allocates about 13 times its length. A limit on the length would refuse documents
that work, and a normalizer without a tree was not attempted. Also, a portal reserves at most the share of `scans`, so several Binds near the new limit can exhaust the heap together.

**Tests.** `ParameterMemoryTest.limitsTheDecodedParametersOfOneBindTogether`. `ValueMemoryTest.jsonbInputAllocatesAtMostTwoCopies` and `SessionMemoryTest.countsParametersBeyondTheShareInFull` are expected to fail.

**Resolved after 0.3.0.** Parameters now count in full, and `jsonb` input builds no tree. See [memory accounts](../design/memory-accounts.md).
