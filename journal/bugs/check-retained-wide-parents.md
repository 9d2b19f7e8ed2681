# `kindb check` ended a node that had wide parents under a UNIQUE key

Found by trying the [collections that had no bound in bytes](../design/growing-collections.md).

## How it showed

A table referenced the UNIQUE column of 1,100 rows of 500 kB. `kindb check` exhausted the heap of a 512 MB node.

## Cause

`OrphanSearch` loaded the parents of a whole page of children into one graph, although it only asks whether each exists. An audit has no transaction whose size would count them.

## Fix

Each parent is tested when it arrives, and dropped, with 16 reads in flight. A first version kept the usual window of 256, which still ended the node with rows of 1 MB.

## Cost

The check of a reference to a UNIQUE key takes up to 16 times as many rounds.

## Test

`WideParentTest`.
