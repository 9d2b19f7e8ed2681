package io.kindb.control;

import io.kindb.catalog.Catalog;
import io.kindb.catalog.RowConversion;
import java.util.List;
import java.util.Map;

/**
 * The effect of one DDL statement. The intermediate catalog versions, backfills and validations are
 * derived from the difference between the base catalog and {@code target}, matched by id.
 *
 * <p>Rules for {@code target}:
 *
 * <ul>
 *   <li>It keeps the base's version. New elements take ids from {@code nextId} and are public.
 *   <li>A dropped column stays in the list as {@code DROPPED}; other dropped elements are absent.
 *   <li>Reverse indexes need no care: a new foreign key has {@code reverseIndexId} 0, and reverse
 *       indexes are created, shared, named and removed as needed.
 *   <li>A constraint is validated if it is {@code validated} here and was absent or not validated.
 *   <li>Dropping a foreign key and adding one with the same columns and parent changes its action.
 *   <li>Changing {@code primaryKeyColumnIds} rewrites a table.
 * </ul>
 *
 * @param truncatedTableIds the tables to empty, including all tables that reference them
 * @param conversionsByTableId the new column values of the tables that are rewritten for them
 * @param lockedTableIds the tables that only the statement's transaction block may write from now
 *     on
 * @param exclusiveTableIds the locked tables that also exclude other sessions' row locks and new
 *     references
 * @param namedTableIds the existing tables that the statement names, whether or not it changes them
 */
public record SchemaChange(
    Catalog target,
    List<Integer> truncatedTableIds,
    Map<Integer, RowConversion> conversionsByTableId,
    List<Integer> lockedTableIds,
    List<Integer> exclusiveTableIds,
    List<Integer> namedTableIds) {
  /** Creates a change that gives no column new values. */
  public SchemaChange(Catalog target, List<Integer> truncatedTableIds) {
    this(target, truncatedTableIds, Map.of(), List.of(), List.of(), List.of());
  }
}
