# SET NULL transactions of small rows exhausted the heap

**Found by** an independent model tester of stress. Clearing the references of 40,000 rows of 28 kB under a composite index made two or three 1 GB nodes exit.

**Cause.** A level started the transactions of its whole window at once. Each reserved four times its row, and a reservation of up to 128 kB is not counted.

**Fix.** The steps [share transactions](set-null-ran-a-transaction-per-row.md), and each transaction reserves enough to be counted before it reads a row.

**Cost.** The share bounds the number of these transactions: about 110 on a 1 GB node.

**Test.** `CascadeProgressTest.setNullTransactionsOfSmallRowsReserveMemory`: 920 rows were held at once, and now fewer than 80.
