package io.kindb.catalog;

import static java.util.Objects.requireNonNull;

import io.kindb.runtime.Bytes;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** An index of one catalog version, with the encoding of its entries. */
public final class IndexSchema {
  /** The {@link #estimateKeyWork work} that an event loop may do at once: a few milliseconds. */
  public static final long MAX_INLINE_WORK = 64 << 10;

  private final Index index;
  private final KeyCodec keyCodec;
  private final KeyCodec.Placement placement;
  private final List<Column> keyColumns;
  private final @Nullable ComputedKey computedKey;

  /** The edges, in every state, that may enlarge an entry. Filled in like a table's edges. */
  final List<Edge> setNullEdges = new ArrayList<>();

  IndexSchema(Table table, Index index, int partitionCount, IndexExpressions.Compiler compiler) {
    this.index = index;
    IndexExpressions expressions = index.expressions();
    keyColumns =
        expressions != null && expressions.isInverted()
            ? TermEntries.listEntryColumns(expressions, listKeyColumns(table, index))
            : listKeyColumns(table, index);
    if (index.kind() == Index.Kind.ORDERED) {
      placement = KeyCodec.Placement.RELATION;
    } else if (index.kind() == Index.Kind.LOCAL
        || (index.isInverted() && keyColumns.size() == 1)
        || (index.kind() == Index.Kind.SECONDARY
            && keyColumns.getFirst().type().dataType().hasFewValues())) {
      placement = KeyCodec.Placement.ROW;
    } else {
      placement = KeyCodec.Placement.FIRST_COLUMN;
    }
    computedKey = expressions == null ? null : new ComputedKey(expressions, compiler);
    keyCodec =
        new KeyCodec(
            index.id(),
            keyColumns,
            index.columnIds(),
            computedKey,
            index.kind() != Index.Kind.REVERSE,
            placement,
            partitionCount);
  }

  /**
   * Returns the parts of the key. An expression is a column that has its text as name, and an id
   * beyond the table's.
   */
  public static List<Column> listKeyColumns(Table table, Index index) {
    var columns = new ArrayList<Column>();
    for (int columnId : index.listKeyColumnIds()) {
      if (columnId == IndexExpressions.NO_COLUMN) {
        IndexExpressions.Key key = requireNonNull(index.expressions()).keys().get(columns.size());
        columns.add(
            Column.createPlain(table.columns().size() + columns.size(), key.text(), key.type()));
      } else {
        columns.add(table.columns().get(columnId));
      }
    }
    return List.copyOf(columns);
  }

  /** See {@link #listKeyColumns} and, for a GIN index, {@link TermEntries#listEntryColumns}. */
  public List<Column> getKeyColumns() {
    return keyColumns;
  }

  /**
   * Throws if an expression fails for {@code rowValues}, or if their entry would be too large, now
   * or after SET NULL. A stale unique index refuses all values, since it cannot find a duplicate.
   */
  public void checkValues(@Nullable Object[] rowValues) {
    if (isUnique() && isStale() && index.state() == ElementState.PUBLIC) {
      throw createStaleError(index);
    }
    if (index.isInverted()) {
      checkScopeSize(requireNonNull(computedKey).computeValues(rowValues));
    } else {
      keyCodec.encodeRow(rowValues);
      checkSizeAfterSetNull(rowValues);
    }
  }

  private void checkScopeSize(@Nullable Object @Nullable [] keyValues) {
    if (keyValues != null && keyValues.length > 1) {
      KeyCodec.checkKeySize(requireNonNull(keyCodec.encodePrefix(new Object[] {keyValues[0]})));
    }
  }

  /**
   * Throws SQLSTATE 54000 if any combination of SET NULL steps would give {@code rowValues} an
   * entry that is too large. The steps themselves cannot fail (I9).
   */
  public void checkSizeAfterSetNull(@Nullable Object[] rowValues) {
    if (!index.isInverted()) {
      checkSizeAfterSetNull(rowValues, 0);
    }
  }

  private void checkSizeAfterSetNull(@Nullable Object[] rowValues, int firstEdgeIndex) {
    for (int edgeIndex = firstEdgeIndex; edgeIndex < setNullEdges.size(); edgeIndex++) {
      Edge edge = setNullEdges.get(edgeIndex);
      @Nullable Object[] clearedValues = edge.clearReference(rowValues);
      if (Arrays.equals(clearedValues, rowValues)) {
        continue;
      }
      byte[] prefix = encodeEntryPrefix(clearedValues);
      int length = prefix == null ? 0 : prefix.length - Keys.HEADER_LENGTH;
      if (length > Keys.MAX_COLUMNS_LENGTH) {
        throw new SqlException(
                SqlState.PROGRAM_LIMIT_EXCEEDED,
                "index row size %d exceeds maximum %d for index \"%s\""
                    .formatted(length, Keys.MAX_COLUMNS_LENGTH, index.name()))
            .withField(
                SqlException.Field.DETAIL,
                "The row would have that entry after ON DELETE SET NULL of constraint \"%s\"."
                    .formatted(edge.getForeignKey().name()));
      }
      checkSizeAfterSetNull(clearedValues, edgeIndex + 1);
    }
  }

  private byte @Nullable [] encodeEntryPrefix(@Nullable Object[] rowValues) {
    @Nullable Object[] keyValues = keyCodec.findValues(rowValues);
    return keyValues == null ? null : keyCodec.encodePrefix(keyValues);
  }

  public Index getIndex() {
    return index;
  }

  /** Returns whether each entry lies in its row's partition. */
  public boolean isLocal() {
    return placement == KeyCodec.Placement.ROW;
  }

  /** Returns whether all entries lie in one partition. */
  public boolean isOrdered() {
    return placement == KeyCodec.Placement.RELATION;
  }

  public boolean isUnique() {
    return index.kind() == Index.Kind.UNIQUE;
  }

  /**
   * Returns whether the entries may have the results of release 0.2.0. Such an index is neither
   * read nor maintained, until a rebuild replaces it.
   */
  public boolean isStale() {
    return computedKey != null && computedKey.isStale();
  }

  public static SqlException createStaleError(Index index) {
    return new SqlException(
            SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
            "index \"%s\" has the entries of an earlier release, and must be rebuilt"
                .formatted(index.name()))
        .withField(
            SqlException.Field.HINT,
            "Wait for its REINDEX in kindb.schema_changes. If that has failed, drop the index and create it again.");
  }

  public KeyCodec getKeyCodec() {
    return keyCodec;
  }

  /**
   * Returns the entries that {@code row} has in this index, in {@link Bytes#ORDER}. A null row has
   * none. An index that is not public yet has the row's {@link Row#pendingTimestamps}, since only
   * their block can publish it.
   */
  public List<byte[]> computeEntryKeys(@Nullable Row row) {
    if (row != null && index.state() != ElementState.PUBLIC && !row.pendingTimestamps().isEmpty()) {
      return computeEntryKeys(row.applyPendingTimestamps());
    }
    if (row != null && index.isInverted()) {
      @Nullable Object[] keyValues = keyCodec.findValues(row.values());
      return keyValues == null
          ? List.of()
          : TermEntries.encodePrefixes(keyCodec, keyValues).stream()
              .map(prefix -> createEntryKey(prefix, row))
              .toList();
    }
    byte[] entryKey = row == null ? null : computeEntryKey(row);
    return entryKey == null ? List.of() : List.of(entryKey);
  }

  /**
   * Returns the bytes that the index's expressions read for {@code rowValues}. An index that is not
   * a GIN index counts only above {@link #MAX_INLINE_WORK}, since it has one entry.
   */
  public long estimateKeyWork(@Nullable Object[] rowValues) {
    if (computedKey == null) {
      return 0;
    }
    long byteCount = 0;
    for (int columnId : index.columnIds()) {
      byteCount += HeapSizes.estimateValueBytes(rowValues[columnId]);
    }
    return index.isInverted() || byteCount > MAX_INLINE_WORK ? byteCount : 0;
  }

  /** Returns the work of {@link #computeEntryChanges} for an update that keeps the primary key. */
  public long estimateChangeWork(@Nullable Object[] oldValues, @Nullable Object[] newValues) {
    long work = estimateKeyWork(oldValues) + estimateKeyWork(newValues);
    return work > 0 && index.isInverted() && hasSameValues(oldValues, newValues) ? 0 : work;
  }

  /** Returns the sum for {@code indexes}, or 0 for an absent row. */
  public static long estimateKeyWork(
      List<IndexSchema> indexes, @Nullable Object @Nullable [] rowValues) {
    long work = 0;
    for (int position = 0; position < indexes.size() && rowValues != null; position++) {
      work += indexes.get(position).estimateKeyWork(rowValues);
    }
    return work;
  }

  /**
   * Returns the entries that differ between two versions of a row. Null stands for an absent row.
   */
  public EntryChanges computeEntryChanges(@Nullable Row oldRow, @Nullable Row newRow) {
    if (index.isInverted() && oldRow != null && newRow != null && hasSameInputs(oldRow, newRow)) {
      return EntryChanges.compare(List.of(), List.of());
    }
    return EntryChanges.compare(computeEntryKeys(oldRow), computeEntryKeys(newRow));
  }

  private boolean hasSameInputs(Row oldRow, Row newRow) {
    return Arrays.equals(oldRow.key(), newRow.key())
        && keyCodec.computeReferenceId(oldRow) == keyCodec.computeReferenceId(newRow)
        && hasSameValues(oldRow.values(), newRow.values());
  }

  private boolean hasSameValues(@Nullable Object[] oldValues, @Nullable Object[] newValues) {
    return index.columnIds().stream()
        .allMatch(id -> Objects.deepEquals(oldValues[id], newValues[id]));
  }

  /**
   * For an index with at most one entry for each row, such as a reverse index: returns it, or null.
   * Code for any index uses {@link #computeEntryKeys}.
   */
  public byte @Nullable [] computeEntryKey(Row row) {
    byte[] prefix = encodeEntryPrefix(row.values());
    return prefix == null ? null : createEntryKey(prefix, row);
  }

  private byte[] createEntryKey(byte[] prefix, Row row) {
    return Keys.createEntryKey(
        Keys.getPartitionId(prefix) == KeyCodec.ANY_PARTITION
            ? Keys.replacePartition(prefix, Keys.getPartitionId(row.key()))
            : prefix,
        row.key(),
        keyCodec.computeReferenceId(row));
  }

  /** Confirms an entry at its row (I1): returns whether {@code row} still holds that reference. */
  public boolean confirmEntry(byte[] entryKey, Row row) {
    return confirmReference(Keys.getReferenceId(entryKey), row);
  }

  public boolean confirmReference(long referenceId, Row row) {
    return referenceId == keyCodec.computeReferenceId(row);
  }
}
