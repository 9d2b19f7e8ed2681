# Listing deletes exhausted the heap

**Found by** an independent model tester. After 200 deletes of 10,000 rows with long keys, `SELECT * FROM kindb.deletes LIMIT 1` stopped a node of 512 MB.

**Cause.** A response had at least one whole delete with all its roots, and the lister held one from every partition.

**Fix.** From cluster version 6, a summary omits roots that exceed the response, and the lister reads them from the delete's pages when it is their turn. A log entry's roots are now spread over its pages, instead of all being in the first.
A round's size follows the node's budget, is reserved in `reads`, and has 32 requests in flight. An undo asks for no roots.

**Cost.** One round trip for each 128 kB of such a delete.

**Test.** `DeleteListTest.rootsArriveAPageAtATime`.
