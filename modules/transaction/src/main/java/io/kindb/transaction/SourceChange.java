package io.kindb.transaction;

/** What a block's buffered writes do to a table that existed before the block. */
public enum SourceChange {
  /** They assign at most the columns that the block has added. */
  NONE,
  /** They also insert rows, into this table or into a copy that is known to be outdated. */
  INSERTS,
  /** They delete a row, or change a column that the table had before the block. */
  OVERWRITES
}
