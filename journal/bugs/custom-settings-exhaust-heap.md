# Custom settings exhausted the heap

**Found by** an independent model tester (clients and connectors).

**Symptom.** Up to 200 calls of `set_config` with 5 MB each ended a 1 GB node.

**Cause.** Only their number was limited.

**Fix.** Settings are reserved, and so are savepoints with the older settings that they retain.

**Cost.** A value counts three times, since a transaction can hold three versions of it.

**Tests.** `SessionMemoryTest.refusesSettingsBeyondTheShare` and `countsTheSettingsThatSavepointsRetain` failed before the fix.
