# Open blocks retained the parameters of their last statement

**Found by** an independent model tester (clients and connectors).

**Symptom.** 97 idle blocks that had each passed 100,000 ids ended a 512 MB node.

**Cause.** A portal kept its parameters until the block ended, and their message's reservation ended earlier.

**Fix.** A portal drops its parameters and plan with its last row. Until then they are reserved.

**Cost.** A Bind can get 54000 or 40001.

**Tests.** `SessionMemoryTest.finishedPortalRetainsNoParameter` and `refusesParametersOfOpenPortalsBeyondTheShare` failed before the fix.
