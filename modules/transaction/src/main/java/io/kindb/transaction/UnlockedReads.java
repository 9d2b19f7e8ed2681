package io.kindb.transaction;

import java.util.Set;

/**
 * What a statement reads from relations that are neither its target nor under a locking clause.
 *
 * @param hasRelations whether it has such a relation, which may be a system relation
 * @param columns the columns of such stored tables that it names or expands
 */
public record UnlockedReads(boolean hasRelations, Set<TableColumnId> columns) {
  /** Identifies a column of a stored table. */
  public record TableColumnId(int tableId, int columnId) {}
}
