# Other writes multiplied the size estimate of a delete

**Found by** an independent model tester of the fixes of cascades.

**Symptom.** A transaction that inserted 200 audit rows, and deleted two tasks with 600 descendants, waited for the permit of a large cascade.

**Cause.** A partition with several roots multiplied its estimate by the number of all participants, including those that deleted nothing.

**Fix.** A prepare carries the number of participants that delete rows of the same table, and that is the factor.

**Cost.** Version 4 has one more field in a prepare.

**Test.** `CascadePermitTest.writesToOtherTablesDoNotMultiplyTheSizeEstimate`. `deleteInManyPartitionsNeedsAPermitForItsTotalSize` checks that the factor still applies.
