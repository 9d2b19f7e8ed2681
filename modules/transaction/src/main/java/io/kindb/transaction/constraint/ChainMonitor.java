package io.kindb.transaction.constraint;

import io.kindb.catalog.Row;
import io.kindb.catalog.Schema;
import io.kindb.catalog.TableSchema;
import io.kindb.kvclient.Gateway;
import io.kindb.runtime.EventLoop;
import io.kindb.transaction.Cancellation;
import io.kindb.transaction.buffer.RowDelta;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Keeps inserts from outrunning a cascade along a chain of self-references (I11). One event loop
 * owns each instance.
 *
 * <p>A plain insert checks only its direct parent, so it can extend a doomed chain. Checking the
 * ancestors of every insert would cost the depth of the chain each time. Instead one committed
 * insert per second into a table on a cycle is examined in the background. If it is doomed, inserts
 * into that table apply the ancestor check for a while, which stops the chain from growing.
 */
public final class ChainMonitor {
  private static final long SAMPLE_INTERVAL_MILLIS = 1_000;
  private static final long STRICT_PERIOD_MILLIS = 60_000;

  private final Gateway gateway;
  private final ConstraintErrors errors;
  private final Map<Integer, Boolean> cyclicByTableId = new HashMap<>();
  private final Set<Integer> strictTableIds = new HashSet<>();
  private @Nullable Schema cachedSchema;
  private boolean sampling;

  public ChainMonitor(Gateway gateway, ConstraintErrors errors) {
    this.gateway = gateway;
    this.errors = errors;
  }

  /** Returns whether inserts into {@code table} apply the ancestor check on cascading edges. */
  public boolean isStrict(TableSchema table) {
    return !strictTableIds.isEmpty() && strictTableIds.contains(table.getId());
  }

  /** Considers one change of a committed transaction as the next sample. */
  public void recordCommit(Schema schema, RowDelta delta) {
    Row row = delta.getNewRow();
    TableSchema table = delta.table();
    if (sampling || row == null || delta.oldRow() != null || !isCyclic(schema, table)) {
      return;
    }
    sampling = true;
    EventLoop loop = gateway.loop();
    new DoomCheck(WriteScope.createReadOnly(gateway, schema, null, errors, new Cancellation()))
        .isDoomed(table, row)
        .reportDefect(loop, "the sample of a self-referencing insert")
        .onComplete(
            (doomed, _) -> {
              if (Boolean.TRUE.equals(doomed) && strictTableIds.add(table.getId())) {
                loop.schedule(STRICT_PERIOD_MILLIS, () -> strictTableIds.remove(table.getId()));
              }
              loop.schedule(SAMPLE_INTERVAL_MILLIS, () -> sampling = false);
            });
  }

  boolean isCyclic(Schema schema, TableSchema table) {
    if (!schema.equals(cachedSchema)) {
      cachedSchema = schema;
      cyclicByTableId.clear();
    }
    return cyclicByTableId.computeIfAbsent(table.getId(), _ -> Edges.isCyclic(table));
  }
}
