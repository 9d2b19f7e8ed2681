# A type change through a filled column overwrote acknowledged writes

Found by an independent model tester (schema changes).

## How it showed

A block ran `ADD converted; UPDATE SET converted = ...; ALTER status TYPE int USING converted`. Another session updated one row and inserted one after the `UPDATE`. Both sessions committed, and both values were gone.

## Cause

`COMMIT` looked for concurrent writes only if it recognized a loss of data: a dropped table or column, or a name taken by another. A rewrite keeps the column's id and name. `UPDATE SET old = NULL`, `DELETE` and a plain rename were not recognized either.

## Fix

The default is reversed. `COMMIT` checks every table that the block named in DDL and then read, unless the block is *additive*: `AdditiveChanges` finds that every earlier table, column and sequence keeps its name, values and default, and `SourceChange` that the block's writes overwrite nothing in those tables. Deletes count too, unless the table was read only as the target of an `UPDATE`. The first version also exempted `UPDATE ... RETURNING`, from which a second tester copied a deleted row. `CommitStage.dropsData` and `discardsTable` are gone.

## Cost

More blocks get 40001 under traffic, and need `LOCK TABLE`: for example `ALTER TABLE` followed by an `UPDATE` of an existing column, or a fill beside the drop of another table. A checked table is scanned during `COMMIT`, and is unavailable meanwhile.

## Test

`CopyMigrationTest.updateOfReplacedDataIsNotLost`, and `MigrationInterleavingTest`, which compares random interleavings with their serial orders. On the released code, 37 of its 200 seeds fail. `additiveBlockCommitsBesideWriters` covers what must stay online.

Seed 100713 later showed a block that failed with 23505 for a row that another session had inserted after its read. Such a duplicate now gives 40001 (`DuplicateKeyCheck`).
