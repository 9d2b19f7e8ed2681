# Archiving large transactions exhausted the heap

## Symptom

An independent model tester found it. After an outage of the destination, during which a 1 GB node had committed transactions of 33 MB, the node exited with an OutOfMemoryError.

## Cause

A page of the log has at least one entry. `LogUpload` read eight partitions at once, and each entry had copies in the leader, in the queue and in the encoder. A restore likewise read twelve objects ahead, whatever their size.

## Fix

A concurrent read names the largest log that it accepts, a 64th of the memory budget and at most 16 MiB, and the leader declines from its offsets, without reading. The declined logs are read one page at a time, in pages of 2 MiB. Refusing only a large entry would not do, since the leader must load it to learn its size. A restore limits its reads ahead by their bytes.

Cost: one more request for each long log, whose reads no longer overlap its writes. Three 1 GB nodes archived 24 transactions of 29 MB within a `stop` of 4 s, and one restored them. Until an upgrade is finished, the old behavior remains.

## Test

`BackupDestinationTest.logsWithLargeEntriesAreReadOneAtATime`.
