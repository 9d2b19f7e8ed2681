package io.kindb.sql.logical;

import io.kindb.sql.execution.RowOrder;
import java.util.List;

/**
 * The order in which a query needs the rows of its FROM clause; reading them so saves a sort.
 *
 * @param limited true if the query has a LIMIT
 */
public record DesiredOrder(List<RowOrder.Key> keys, boolean limited) {
  public static final DesiredOrder NONE = new DesiredOrder(List.of(), false);
}
