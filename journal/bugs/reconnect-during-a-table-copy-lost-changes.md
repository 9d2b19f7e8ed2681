# A reconnection during a table's copy lost changes

- **Found by:** An independent model tester, who compared a PostgreSQL subscriber with its source after all nodes were killed under load.
- **Symptom:** The subscriber kept the last 1,360 rows of a cascade, without an error. In a reduced case it lacked the three rows that were inserted while it copied their table. Release 0.4.0 loses them too.
- **Cause:** While a table is copied, the apply worker skips its changes and confirms them, but its replication origin does not advance, since it writes nothing. The table's own slot supplies them later, up to the apply worker's position.
  After a restart the apply worker knows that position only from the stream. Keepalives began at LSN 0, so a table that had been copied ended its catch-up at once, while the main slot resumed at its confirmed LSN.
- **Fix:** Keepalives report at least the slot's confirmed LSN, from the first one on.
- **Cost:** None measured. It exposed [a confirmed LSN within a joined transaction](joined-transaction-repeats-a-catch-up.md).
- **Wrong guesses:** The lost rows were the end of a cascade, so I suspected a kill during its steps, and then a stale pin of the copy's snapshot. Eight kills of all nodes during cascades and 737 snapshots beside cascades showed neither.
- **Test:** `ReplicationTest.firstKeepaliveReportsTheConfirmedLsn`.
