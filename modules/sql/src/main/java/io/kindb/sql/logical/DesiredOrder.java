package io.kindb.sql.logical;

import io.kindb.sql.execution.RowOrder;
import java.util.List;

/**
 * The order in which a query needs the rows of its FROM clause; reading them so saves a sort.
 *
 * @param limited true if the query has a LIMIT
 * @param allowsRunLimits true if that LIMIT counts these rows, so that a partial order is of use
 * @param isGrouped true if it counts groups of them
 */
public record DesiredOrder(
    List<RowOrder.Key> keys, boolean limited, boolean allowsRunLimits, boolean isGrouped) {
  public static final DesiredOrder NONE = new DesiredOrder(List.of(), false);

  public DesiredOrder(List<RowOrder.Key> keys, boolean limited) {
    this(keys, limited, limited, false);
  }

  DesiredOrder withKeys(List<RowOrder.Key> newKeys) {
    return new DesiredOrder(newKeys, limited, allowsRunLimits, isGrouped);
  }

  DesiredOrder withoutRunLimits() {
    return new DesiredOrder(keys, limited, false, isGrouped);
  }

  DesiredOrder withGroups() {
    return new DesiredOrder(keys, limited, false, true);
  }
}
