package io.kindb.transaction.execution;

import static java.util.Objects.requireNonNull;

import io.kindb.catalog.IndexSchema;
import io.kindb.catalog.Row;
import io.kindb.catalog.Schema;
import io.kindb.catalog.SqlException;
import io.kindb.catalog.TableSchema;
import io.kindb.kvclient.RetryException;
import io.kindb.kvclient.lock.WaitCounts;
import io.kindb.transaction.RowToLock;
import io.kindb.transaction.UnlockedReads;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The snapshot at which an UPDATE or DELETE selects its targets. It is <i>fixed</i> once the
 * statement has waited for a row lock, and later attempts then read it again.
 *
 * <p>Invariant: the statement uses only rows of the fixed snapshot, and their newest versions if it
 * locks them. So only a statement that locks every row that it uses can continue at a new snapshot.
 * It is then restricted to the {@link OriginalTargets}, and to rows that have not changed since the
 * fixed snapshot, for as long as its locking clauses select only such rows.
 */
final class TargetSnapshot {
  private final TransactionState state;
  private final boolean readsUnlockedRows;
  private final List<TableSchema> lockedTables = new ArrayList<>(1);
  private OriginalTargets targets = new OriginalTargets();

  /** The rows that the locking clauses have selected at the snapshot. */
  private OriginalTargets lockedInputs = new OriginalTargets();

  /** The catalog of the snapshot, or null before the first lock request. */
  private @Nullable Schema schema;

  /** 0 if the statement has read its only row together with the lock. */
  private long timestamp;

  /** The transaction's waits before the first lock request. */
  private WaitCounts earlierWaits = WaitCounts.NONE;

  private boolean fixed;

  /** Whether a write after the snapshot may decide which other rows this attempt selects. */
  private boolean dependsOnLaterWrites;

  TargetSnapshot(TransactionState state, boolean readsUnlockedRows) {
    this.readsUnlockedRows = readsUnlockedRows;
    this.state = state;
  }

  /** Must precede each further attempt, which runs under {@code attemptSchema}. */
  void beginAttempt(Schema attemptSchema) {
    dependsOnLaterWrites = false;
    fixed =
        schema != null
            && state.getLockWaitCounts().total() > earlierWaits.total()
            && !hasAwaitedMigration(schema, attemptSchema);
    if (!fixed) {
      schema = null;
      lockedTables.clear();
      targets = new OriginalTargets();
      lockedInputs = new OriginalTargets();
    }
  }

  /** Throws SQLSTATE 40001 if the attempt would read unlocked rows at another snapshot. */
  void checkUnlockedReads(long attemptTimestamp) {
    if (readsUnlockedRows && !selectsTargets(attemptTimestamp)) {
      throw createLostSnapshotError();
    }
  }

  private static SqlException createLostSnapshotError() {
    return new RetryException(RetryException.Reason.WRITE_CONFLICT)
        .toSqlException()
        .withField(
            SqlException.Field.DETAIL,
            "The statement lost its snapshot during a lock wait, and its rows may have changed.");
  }

  /**
   * Returns whether the statement has waited for a block that alters or locks its table. PostgreSQL
   * takes the snapshot only after that wait.
   */
  private boolean hasAwaitedMigration(Schema previous, Schema attemptSchema) {

    return state.getLockWaitCounts().forMigrations() > earlierWaits.forMigrations()
        && lockedTables.stream()
            .anyMatch(table -> SchemaAdoption.isAltered(table, previous, attemptSchema));
  }

  boolean isFixedAt(long attemptTimestamp) {
    return fixed && timestamp != 0 && timestamp == attemptTimestamp;
  }

  /** Returns whether an attempt only reads the known targets again, at the fixed snapshot. */
  boolean repeatsSelection(long attemptTimestamp) {
    return isFixedAt(attemptTimestamp) && targets.isComplete();
  }

  /**
   * Returns the schema that plans an attempt. A scan of a new index would lose the fixed snapshot,
   * which matters unless all targets are known.
   */
  Schema selectPlanSchema(Schema attemptSchema, long attemptTimestamp) {
    return isFixedAt(attemptTimestamp) && precedesVersion(attemptSchema) && !targets.isComplete()
        ? attemptSchema.restrictScansTo(requireNonNull(schema))
        : attemptSchema;
  }

  boolean precedesVersion(Schema attemptSchema) {
    return requireNonNull(schema).getVersion() < attemptSchema.getVersion();
  }

  /**
   * Returns whether a wait must be preceded by a global snapshot, which stays readable. Otherwise a
   * new snapshot can replace it without loss.
   */
  boolean needsGlobalSnapshot() {
    return !fixed && !targets.isComplete();
  }

  /**
   * Returns whether a later catalog's {@code table} and {@code index} are valid at the snapshot.
   */
  boolean canRead(TableSchema table, @Nullable IndexSchema index) {
    return SchemaAdoption.isReadableUnder(table, index, requireNonNull(schema));
  }

  /**
   * Returns whether {@code columns} were public at the snapshot, which lacks the backfill of
   * others.
   */
  boolean hasColumns(Set<UnlockedReads.TableColumnId> columns) {
    return columns.stream()
        .allMatch(column -> isVisible(requireNonNull(schema), column.tableId(), column.columnId()));
  }

  private static boolean isVisible(Schema catalog, int tableId, int columnId) {
    TableSchema table = catalog.findTable(tableId);
    return table != null
        && columnId < table.getTable().columns().size()
        && table.getTable().columns().get(columnId).isVisible();
  }

  /**
   * Returns whether a rewrite, whose copy the snapshot may have as a hidden table, or the holder of
   * a table lock may have replaced the rows of {@code table}.
   */
  boolean hasReplacedRows(TableSchema table, Schema attemptSchema) {
    TableSchema earlier = requireNonNull(schema).findTable(table.getId());
    return earlier == null
        || !earlier.getTable().isVisible()
        || SchemaAdoption.hasNewEpoch(earlier, schema, attemptSchema);
  }

  /** See {@link io.kindb.transaction.TargetFilter}. */
  List<Integer> listSkippedIndexes(
      TableSchema table,
      List<Row> rows,
      boolean isJoined,
      boolean isComplete,
      Schema attemptSchema,
      long attemptTimestamp) {
    if (repeatsSelection(attemptTimestamp)) {
      // These reads are not validated, so they can hold a later write of a slow clock.
      return listIndexes(rows, row -> !targets.containsRow(table, row));
    }
    if (selectsTargets(attemptTimestamp)) {
      rows.forEach(row -> targets.addRow(table, row));
      if (isComplete) {
        targets.recordCompletion();
      }
      return List.of();
    }
    // A changed target must be rechecked with the row that it joined at the fixed snapshot.
    if (isJoined && !rows.stream().allMatch(row -> isUnchanged(table, row, attemptSchema))) {
      throw createLostSnapshotError();
    }
    return hasReplacedRows(table, attemptSchema)
        ? List.of()
        : listIndexes(rows, targets::excludesRow);
  }

  private static List<Integer> listIndexes(List<Row> rows, Predicate<Row> condition) {
    return IntStream.range(0, rows.size())
        .filter(index -> condition.test(rows.get(index)))
        .boxed()
        .toList();
  }

  /** Precedes the locks of {@code rows}. Throws SQLSTATE 40001 if one must not be written. */
  void recordLockRequest(List<RowToLock> rows, Schema attemptSchema, long attemptTimestamp) {
    if (schema == null) {
      schema = attemptSchema;
      timestamp = attemptTimestamp;
      earlierWaits = state.getLockWaitCounts();
    }
    for (RowToLock row : rows) {
      if (!fixed && !lockedTables.contains(row.table())) {
        lockedTables.add(row.table());
      }
      boolean isInput = row.mode().isReadLock();
      OriginalTargets originalRows = isInput ? lockedInputs : targets;
      if (selectsTargets(attemptTimestamp)) {
        originalRows.addRow(row.table(), row.row());
        continue;
      }
      boolean isChanged = !isUnchanged(row.table(), row.row(), attemptSchema);
      if ((isChanged || (dependsOnLaterWrites && !isInput))
          && !originalRows.containsRow(row.table(), row.row())) {
        throw createLostSnapshotError();
      }
      dependsOnLaterWrites |= isInput && isChanged;
    }
  }

  /** Returns whether the fixed snapshot has this version of {@code row}, with the same columns. */
  private boolean isUnchanged(TableSchema table, Row row, Schema attemptSchema) {
    return row.version() <= timestamp
        && canRead(table, null)
        && !hasReplacedRows(table, attemptSchema);
  }

  /** Records the {@code versions} that the locks of {@code rows} have found under new keys. */
  void recordVersions(List<RowToLock> rows, List<@Nullable Row> versions) {
    for (int index = 0; index < rows.size(); index++) {
      RowToLock row = rows.get(index);
      Row version = versions.get(index);
      if (version != null && !row.mode().isReadLock() && !row.row().isSameRow(version)) {
        targets.addRow(row.table(), version);
      }
    }
  }

  private boolean selectsTargets(long attemptTimestamp) {
    return !fixed || isFixedAt(attemptTimestamp);
  }
}
