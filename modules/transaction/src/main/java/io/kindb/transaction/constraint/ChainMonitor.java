package io.kindb.transaction.constraint;

import static java.util.Objects.requireNonNull;

import io.kindb.catalog.Row;
import io.kindb.catalog.Schema;
import io.kindb.catalog.TableSchema;
import io.kindb.kvclient.Gateway;
import io.kindb.runtime.EventLoop;
import io.kindb.transaction.Cancellation;
import io.kindb.transaction.buffer.RowDelta;
import java.lang.ref.WeakReference;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Keeps inserts from outrunning a cascade along a chain of self-references (I11). One event loop
 * owns each instance.
 *
 * <p>A plain insert checks only its direct parent, so it can extend a pending-delete chain.
 * Checking the ancestors of every insert would cost the depth of the chain each time. Instead
 * samples of the committed inserts into tables on a cycle are examined in the background. If one is
 * pending deletion, inserts into its table apply the ancestor check for a while, which stops the
 * chain from growing.
 *
 * <p>One row per second is a sample, and every other row with a fixed probability. So a chain is
 * examined after a few hundred of its rows, however many others are inserted meanwhile.
 */
public final class ChainMonitor {
  private static final long SAMPLE_INTERVAL_MILLIS = 1_000;
  private static final long STRICT_PERIOD_MILLIS = 60_000;
  private static final int ROWS_PER_SAMPLE = 256;
  private static final int MAX_RUNNING_SAMPLE_COUNT = 4;
  private static final int MAX_ANCESTOR_COUNT = 1 << 20;

  private final Gateway gateway;
  private final ConstraintErrors errors;
  private final Map<Integer, Boolean> cyclicByTableId = new HashMap<>();
  private final Set<Integer> strictTableIds = new HashSet<>();

  /** Weak, so that an idle event loop retains no stale catalog. */
  private WeakReference<@Nullable Schema> cachedSchema = new WeakReference<>(null);

  private final Map<Integer, Integer> runningSampleCountsByTableId = new HashMap<>();
  private long nextSampleMillis = Long.MIN_VALUE;

  public ChainMonitor(Gateway gateway, ConstraintErrors errors) {
    this.gateway = gateway;
    this.errors = errors;
  }

  /** Returns whether inserts into {@code table} apply the ancestor check on cascading edges. */
  public boolean isStrict(TableSchema table) {
    return !strictTableIds.isEmpty() && strictTableIds.contains(table.getId());
  }

  /** Examines at most one inserted row of each table of a committed transaction. */
  public void recordCommit(Schema schema, List<RowDelta> deltas) {
    var insertsByTableId = new TreeMap<Integer, List<RowDelta>>();
    for (RowDelta delta : deltas) {
      if (delta.getNewRow() != null && delta.oldRow() == null && isCyclic(schema, delta.table())) {
        insertsByTableId.computeIfAbsent(delta.table().getId(), _ -> new ArrayList<>()).add(delta);
      }
    }
    EventLoop loop = gateway.loop();
    insertsByTableId.forEach(
        (tableId, inserts) -> {
          int runningCount = runningSampleCountsByTableId.getOrDefault(tableId, 0);
          boolean due = runningCount == 0 && loop.getMonotonicMillis() >= nextSampleMillis;
          if (due
              || (runningCount < MAX_RUNNING_SAMPLE_COUNT
                  && loop.getRandom().nextInt(ROWS_PER_SAMPLE) < inserts.size())) {
            RowDelta sample = inserts.get(loop.getRandom().nextInt(inserts.size()));
            examineSample(schema, sample.table(), requireNonNull(sample.getNewRow()));
          }
        });
  }

  private void examineSample(Schema schema, TableSchema table, Row row) {
    EventLoop loop = gateway.loop();
    nextSampleMillis = loop.getMonotonicMillis() + SAMPLE_INTERVAL_MILLIS;
    runningSampleCountsByTableId.merge(table.getId(), 1, Integer::sum);
    new DeletedAncestorCheck(
            WriteScope.createReadOnly(gateway, schema, null, errors, new Cancellation()))
        .hasDeletedAncestor(table, row, MAX_ANCESTOR_COUNT)
        .reportDefect(loop, "the sample of a self-referencing insert")
        .onComplete(
            (pendingDelete, _) -> {
              if (Boolean.TRUE.equals(pendingDelete) && strictTableIds.add(table.getId())) {
                loop.schedule(STRICT_PERIOD_MILLIS, () -> strictTableIds.remove(table.getId()));
              }
              runningSampleCountsByTableId.computeIfPresent(
                  table.getId(), (_, count) -> count == 1 ? null : count - 1);
            });
  }

  boolean isCyclic(Schema schema, TableSchema table) {
    if (!cachedSchema.refersTo(schema)) {
      cachedSchema = new WeakReference<>(schema);
      cyclicByTableId.clear();
    }
    return cyclicByTableId.computeIfAbsent(table.getId(), _ -> Edges.isCyclic(table));
  }
}
