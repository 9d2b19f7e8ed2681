# A missed write copied rows without the new column

**Found by** an independent model tester, who compared 45 blocks on a real node with both serial orders in PostgreSQL.

| Symptom | Cause | Fix |
|---|---|---|
| Beside an online backfill, `DELETE ... RETURNING *` with `INSERT ... SELECT *` left NULL where both orders have the backfilled value. A copy into an archive table lost it too | The write was ordered after the block, but its star lacked the unpublished column | A write whose input is a star or whole row of such a table precedes the block, whose `COMMIT` locks and repeats |
| A missed write read or wrote `public.rates`, although the block had created `rates` earlier on its search path | Every new relation was additive | None is additive that has the name of one in another schema of its database |
| A block read `last_value` from `pg_sequences`, and the repetition then stored higher values | Only calls counted as uses of a sequence | So do `pg_sequences` and `kindb.sequences` |

**Options.** Counting every star would make `RETURNING *` and `SELECT * ... FOR UPDATE` lock each backfill, so only the inputs of a write count.
Row variables have no table in their type, so the table is recognized by its column names.

**Cost.** One such write, also an audit trigger's insert of `to_jsonb(NEW)`, makes the `COMMIT` lock the table and repeat. It waits for the block if the backfill has `RETURNING`.
A migration that backfills one tenant's schema, and creates a table that another tenant already has, locks as in PostgreSQL.

**Wrong guess.** A function cannot hide a built-in one, since creating it gives 0A000.

**Open.** A function or client can compute a value from a whole row in one statement, and store it in another (`writeOfAValueComputedFromAWholeRowPrecedesTheBlock`).
A column that the block adds can hide an enclosing query's in a missed write (`writeThatUsesAHiddenColumnPrecedesTheBlock`).
A rule for either would lock ordinary backfills: at every `SELECT * INTO` or `RETURN NEW`, or at every second table that gains a column.

**Tests.** `BackfillOrderTest`: `writeThatCopiesRowsWithoutTheNewColumnPrecedesTheBlock`, `insertWhoseTriggerCopiesItsRowPrecedesTheBlock`, `writeThatUsesAHiddenRelationPrecedesTheBlock` and `repetitionPrecedesLaterUsesOfSequences`.
