package io.kindb.catalog;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.kindb.runtime.ByteWriter;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Function;
import java.util.stream.IntStream;
import net.jqwik.api.Arbitraries;
import net.jqwik.api.Arbitrary;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.Provide;
import org.jspecify.annotations.Nullable;

/** Properties of {@link RowCodec}, {@link KeyCodec} and {@link Keys}, for rows of random types. */
class RowFormatTest {
  /** Two values of a column. Only the primary key, which is the first column, has no NULL. */
  record Cell(DataType type, @Nullable Object value, @Nullable Object newValue) {}

  private static final int TABLE_ID = 70_000;
  private static final int PARTITION_COUNT = 4_096;
  private static final long INSERT_STAMP = 11;
  private static final long UPDATE_STAMP = -13;

  @Property(seed = "1", tries = 2_000)
  void rowsRoundTripWithTheirStamps(
      @ForAll("generateCells") List<Cell> cells, @ForAll long version) {
    TableSchema table = createTable(cells, Index.Kind.UNIQUE);
    Row inserted = table.createRow(getValues(cells), INSERT_STAMP);
    for (Row row :
        List.of(inserted, table.updateRow(inserted, getNewValues(cells), UPDATE_STAMP))) {
      byte[] storedValue =
          RowCodec.createStoredValue(version, table.getRowCodec().encodePayload(row));
      Row decoded = table.getRowCodec().decodeRow(row.key(), storedValue);

      assertSameValues(decoded.values(), row.values());
      assertThat(decoded.version()).isEqualTo(RowCodec.getVersion(storedValue)).isEqualTo(version);
      assertThat(decoded.keyStamp())
          .isEqualTo(RowCodec.getKeyStamp(storedValue))
          .isEqualTo(row.keyStamp());
      for (IndexSchema index : table.getIndexes()) {
        assertThat(index.computeEntryKey(decoded)).isEqualTo(index.computeEntryKey(row));
      }
    }
  }

  @Property(seed = "2", tries = 1_000)
  void adjacentVersionsReadEachOthersRows(@ForAll("generateCells") List<Cell> cells) {
    TableSchema narrow = createTable(cells, Index.Kind.SECONDARY);
    var missingValue = new ByteWriter();
    ValueCodec.writeValue(missingValue, DataType.TEXT, "default");
    var columns = new ArrayList<>(narrow.getTable().columns());
    columns.add(
        TestTables.createColumn(cells.size(), DataType.TEXT, false, missingValue.toByteArray()));
    var wide =
        new TableSchema(TestTables.createTable(TABLE_ID, columns, List.of()), PARTITION_COUNT);

    @Nullable Object[] wideValues = Arrays.copyOf(getValues(cells), columns.size());
    assertSameValues(transcodeValues(wideValues, wide, narrow), getValues(cells));
    wideValues[cells.size()] = "default";
    assertSameValues(transcodeValues(getValues(cells), narrow, wide), wideValues);
  }

  @Property(seed = "3", tries = 300)
  void truncatedRowsAreRefused(@ForAll("generateCells") List<Cell> cells) {
    TableSchema table = createTable(cells, Index.Kind.SECONDARY);
    Row row = table.createRow(getValues(cells), INSERT_STAMP);
    byte[] storedValue = RowCodec.createStoredValue(1, table.getRowCodec().encodePayload(row));
    for (int length = 0; length < storedValue.length; length++) {
      byte[] truncated = Arrays.copyOf(storedValue, length);
      assertThatThrownBy(() -> table.getRowCodec().decodeRow(row.key(), truncated))
          .isInstanceOf(IndexOutOfBoundsException.class);
    }
  }

  @Property(seed = "4", tries = 2_000)
  void entriesPointToTheirRow(@ForAll("generateCells") List<Cell> cells, @ForAll Index.Kind kind) {
    TableSchema table = createTable(cells, kind);
    Row row = table.createRow(getValues(cells), INSERT_STAMP);
    assertThat(Keys.getPartitionId(row.key())).isBetween(1, PARTITION_COUNT);
    for (IndexSchema index : table.getIndexes()) {
      byte[] entryKey = index.computeEntryKey(row);
      byte[] prefix =
          index.getKeyCodec().encodePrefix(index.getKeyCodec().extractValues(row.values()));
      if (prefix == null) {
        assertThat(entryKey).isNull();
        assertThat(kind).isEqualTo(Index.Kind.REVERSE);
        continue;
      }
      boolean isLocal = Keys.getPartitionId(prefix) == KeyCodec.ANY_PARTITION;
      int partitionId = Keys.getPartitionId(isLocal ? row.key() : prefix);
      assertThat(Keys.getEntryPrefix(entryKey))
          .isEqualTo(Keys.replaceHeader(prefix, partitionId, index.getIndex().id()));
      assertThat(Keys.getRowKey(entryKey, TABLE_ID)).isEqualTo(row.key());
      assertThat(index.confirmEntry(entryKey, row)).isTrue();
    }
  }

  @Property(seed = "5", tries = 2_000)
  void restoredValueDoesNotConfirmItsOldEntry(@ForAll("generateCells") List<Cell> cells) {
    TableSchema table = createTable(cells, Index.Kind.SECONDARY);
    Row inserted = table.createRow(getValues(cells), INSERT_STAMP);
    Row updated = table.updateRow(inserted, getNewValues(cells), UPDATE_STAMP);
    Row restored = table.updateRow(updated, getValues(cells), 17);
    for (IndexSchema index : table.getIndexes()) {
      byte[] entryKey = index.computeEntryKey(inserted);
      boolean isUnchanged =
          Arrays.equals(
              Keys.getEntryPrefix(entryKey), Keys.getEntryPrefix(index.computeEntryKey(updated)));
      assertThat(index.confirmEntry(entryKey, restored)).isEqualTo(isUnchanged);
    }
  }

  @Property(seed = "6")
  void reverseEntriesLieBesideTheirParentWhateverTheIntegerWidth(
      @ForAll int parentId, @ForAll long childId) {
    TableSchema parents =
        createTable(List.of(new Cell(DataType.BIGINT, 0L, 0L)), Index.Kind.REVERSE);
    List<Cell> cells =
        List.of(
            new Cell(DataType.BIGINT, childId, null),
            new Cell(DataType.INTEGER, (long) parentId, null));
    TableSchema children = createTable(cells, Index.Kind.REVERSE);
    byte[] entryKey =
        children
            .getIndexes()
            .getFirst()
            .computeEntryKey(children.createRow(getValues(cells), INSERT_STAMP));
    assertThat(
            Keys.replaceHeader(
                Keys.getEntryPrefix(entryKey), Keys.getPartitionId(entryKey), TABLE_ID))
        .isEqualTo(parents.createRow(new Object[] {(long) parentId}, INSERT_STAMP).key());
  }

  @Provide
  Arbitrary<List<Cell>> generateCells() {
    return Arbitraries.of(DataType.class)
        .flatMap(
            type ->
                ValueCodecTest.generateValues(type)
                    .injectNull(0.2)
                    .tuple2()
                    .map(values -> new Cell(type, values.get1(), values.get2())))
        .list()
        .ofMinSize(1)
        .ofMaxSize(20)
        .filter(cells -> cells.getFirst().value != null);
  }

  /** Every column but the first has an index of {@code kind}. */
  private static TableSchema createTable(List<Cell> cells, Index.Kind kind) {
    List<Index> indexes =
        IntStream.range(1, cells.size())
            .mapToObj(id -> TestTables.createIndex(TABLE_ID + id, kind, id))
            .toList();
    List<Column> columns = TestTables.createColumns(cells.stream().map(Cell::type).toList());
    return new TableSchema(TestTables.createTable(TABLE_ID, columns, indexes), PARTITION_COUNT);
  }

  private static @Nullable Object[] transcodeValues(
      @Nullable Object[] values, TableSchema writer, TableSchema reader) {
    Row row = writer.createRow(values, INSERT_STAMP);
    return reader
        .getRowCodec()
        .decodeRow(
            row.key(), RowCodec.createStoredValue(1, writer.getRowCodec().encodePayload(row)))
        .values();
  }

  private static @Nullable Object[] getValues(List<Cell> cells) {
    return cells.stream().map(Cell::value).toArray();
  }

  private static @Nullable Object[] getNewValues(List<Cell> cells) {
    @Nullable Object[] values = cells.stream().map(Cell::newValue).toArray();
    values[0] = cells.getFirst().value;
    return values;
  }

  /** A list compares its {@code byte[]} elements by identity, so it is converted to an array. */
  private static void assertSameValues(@Nullable Object[] actual, @Nullable Object[] expected) {
    Function<Object, Object> convert =
        value -> value instanceof List<?> elements ? elements.toArray() : value;
    assertThat(Arrays.stream(actual).map(convert).toArray())
        .isEqualTo(Arrays.stream(expected).map(convert).toArray());
  }
}
