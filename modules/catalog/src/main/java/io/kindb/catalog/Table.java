package io.kindb.catalog;

import io.kindb.runtime.ByteReader;
import io.kindb.runtime.ByteWriter;
import io.kindb.runtime.Since;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A table. Tables, indexes, constraints and sequences share one id space, and ids are not reused.
 *
 * @param columns all columns ever added, dropped ones included, indexed by column id
 * @param state {@link ElementState#PUBLIC} if statements can name the table
 * @param customNamespace null for the default namespace
 * @param customStreamProperties null until logical replication or new storage needs them
 * @param triggers in the order of their names, in which they fire
 */
public record Table(
    int id,
    String name,
    List<Column> columns,
    String primaryKeyName,
    List<Integer> primaryKeyColumnIds,
    List<Index> indexes,
    List<CheckConstraint> checks,
    ElementState state,
    @Since(3) @Nullable NamespaceKey customNamespace,
    @Since(5) @Nullable StreamProperties customStreamProperties,
    @Since(5) List<Trigger> triggers) {
  /** With this prefix in a table's name, the operator accepts that its rows are incomplete. */
  public static final String INCOMPLETE_NAME_PREFIX = "incomplete_";

  public Table {
    columns = SharedArrays.internColumns(columns);
    customNamespace = NamespaceKey.DEFAULT.equals(customNamespace) ? null : customNamespace;
  }

  /** Creates a table without stream properties. */
  public Table(
      int id,
      String name,
      List<Column> columns,
      String primaryKeyName,
      List<Integer> primaryKeyColumnIds,
      List<Index> indexes,
      List<CheckConstraint> checks,
      ElementState state,
      @Nullable NamespaceKey customNamespace) {
    this(
        id,
        name,
        columns,
        primaryKeyName,
        primaryKeyColumnIds,
        indexes,
        checks,
        state,
        customNamespace,
        null,
        List.of());
  }

  /** Creates a table of the default namespace. */
  public Table(
      int id,
      String name,
      List<Column> columns,
      String primaryKeyName,
      List<Integer> primaryKeyColumnIds,
      List<Index> indexes,
      List<CheckConstraint> checks,
      ElementState state) {
    this(
        id,
        name,
        columns,
        primaryKeyName,
        primaryKeyColumnIds,
        indexes,
        checks,
        state,
        NamespaceKey.DEFAULT);
  }

  public boolean hasSameName(Table other) {
    return name.equals(other.name) && namespace().equals(other.namespace());
  }

  /** Returns whether statements can name the table, although they may have to wait for it. */
  public boolean isVisible() {
    return state == ElementState.PUBLIC
        || state == ElementState.READ_ONLY
        || state == ElementState.LOCKED;
  }

  /** Returns the visible column named {@code columnName}. */
  public @Nullable Column findColumn(String columnName) {
    for (Column column : columns) {
      if (column.isVisible() && column.name().equals(columnName)) {
        return column;
      }
    }
    return null;
  }

  public Index getIndex(int indexId) {
    for (Index index : indexes) {
      if (index.id() == indexId) {
        return index;
      }
    }
    throw new IllegalArgumentException("table %s has no indexId=%d".formatted(name, indexId));
  }

  /**
   * Returns whether {@code earlier}, a public column of an earlier definition of this table, is
   * dropped or has lost its name to another column.
   */
  public boolean discardsColumn(Column earlier) {
    return earlier.state() == ElementState.PUBLIC
        && (columns.get(earlier.id()).state() != ElementState.PUBLIC
            || columns.stream()
                .anyMatch(
                    other ->
                        other.id() != earlier.id()
                            && other.state() == ElementState.PUBLIC
                            && other.name().equals(earlier.name())));
  }

  /** Returns the primary-key columns of {@code row} in a form that can be decoded. */
  public byte[] encodePrimaryKeyValues(Row row) {
    var writer = new ByteWriter(16);
    for (int columnId : primaryKeyColumnIds) {
      DataType dataType = columns.get(columnId).type().dataType();
      ValueCodec.writeValue(writer, dataType, Objects.requireNonNull(row.values()[columnId]));
    }
    return writer.toByteArray();
  }

  /** Decodes a result of {@link #encodePrimaryKeyValues}. */
  public List<Object> decodePrimaryKeyValues(byte[] encodedValues) {
    var reader = new ByteReader(encodedValues);
    return primaryKeyColumnIds.stream()
        .map(columnId -> ValueCodec.readValue(reader, columns.get(columnId).type().dataType()))
        .toList();
  }

  public NamespaceKey namespace() {
    return Objects.requireNonNullElse(customNamespace, NamespaceKey.DEFAULT);
  }

  /** Returns the identifier that clients see. Unlike {@link #id}, it survives new storage. */
  public int getOid() {
    return streamProperties().id();
  }

  public StreamProperties streamProperties() {
    return customStreamProperties != null
        ? customStreamProperties
        : new StreamProperties(id, false, 0, null);
  }

  public Table withStreamProperties(StreamProperties properties) {
    return new Table(
        id,
        name,
        columns,
        primaryKeyName,
        primaryKeyColumnIds,
        indexes,
        checks,
        state,
        customNamespace,
        properties,
        triggers);
  }
}
