# The simulator's stream checker missed a copy that recovery applied

## Symptom

`kindb simulate --scenario BACKUP --seed 7300676`, one of 5,000 new seeds: an UPDATE arrived for a row that the consumer did not have. It looked like a lost INSERT.

## Cause

The stream was right. A trace of the key showed its INSERT and UPDATE under the table's id before a rewrite, and the rewrite's copy under the new id.
No stream carries copies, so the checker takes them from the replicas' effects, and recognizes them by the catalog version of their commit.
A power loss had interrupted this commit, and recovery applied it before any running node had that version. The checker dropped it.

## Fix

The checker keeps such commits until a node has their version. No comparison has changed.

## Test

The seed.
