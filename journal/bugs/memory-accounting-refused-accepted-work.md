# Closer accounting refused work that 0.2.0 accepted

**Found by** a comparison with 0.2.0 on a node with `--memory 512M`.

**Symptom.** These got 54000. The heap is the growth of the live objects under 0.2.0.

| Work | Heap | Share |
|---|--:|--:|
| A block that inserts 30,000 rows with 18 short strings each | 44 MB | 30 MB |
| 1,000 cursors of 1,000 integers | 36 MB | 27 MB |
| 1,000 cursors of 1,000 rows of an integer and a short string | 91 MB | 27 MB |

**Cause.** Decoded values and the rows of finished cursors had not been counted at all, and now were.

**Fix.** Decoded values take part in the 16 MiB by which index entries may exceed the share, at up to 640 bytes a row, so the largest transaction takes no more heap than before.
The rows of the cursors exceeded even the node's whole budget. So `DECLARE` now encodes the integers and short strings of a finished result.

**Cost.** Cursors whose encoded rows exceed the share, such as 1,000 of 100 kB, are still refused. In both releases only 50 to 100 cursors with results above 256 kB fit such a node.

**Test.** `TransactionMemoryTest.shortDecodedValuesMayExceedTheShare` and `SessionMemoryTest.acceptsTheMostCursorsWithAThousandShortRowsEach` failed before the fix.
