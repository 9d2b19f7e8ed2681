package io.kindb.sql.pgoutput;

import static java.util.Objects.requireNonNull;

import io.kindb.catalog.Column;
import io.kindb.catalog.StreamProperties;
import io.kindb.catalog.StreamProperties.TableName;
import io.kindb.catalog.Table;
import io.kindb.catalog.TableSchema;
import io.kindb.control.stream.DecodedTransaction;
import io.kindb.control.stream.LoggedTransaction;
import io.kindb.partition.protocol.RowEvent;
import io.kindb.runtime.ByteWriter;
import io.kindb.runtime.HybridClock;
import io.kindb.sql.type.OutputStyle;
import io.kindb.sql.type.SqlType;
import io.kindb.sql.type.TypeCodec;
import java.nio.charset.StandardCharsets;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Writes transactions as {@code pgoutput} messages, each in an XLogData frame of the replication
 * protocol.
 */
public final class PgOutputEncoder {
  private static final long YEAR_2000_MICROS = 946_684_800_000_000L;
  private static final int MAX_RETAINED_BUFFER_BYTES = 1 << 20;

  /** The three lowest transaction ids are special in PostgreSQL. */
  private static final int FIRST_TRANSACTION_ID = 3;

  private record Field(
      String name, Column column, SqlType type, TypeCodec codec, boolean isIdentity) {}

  /**
   * A table as the last Relation message has described it. One without a primary key has a full
   * identity.
   */
  private record Relation(
      TableSchema table,
      RowEvent.@Nullable Target target,
      boolean hasFullIdentity,
      List<Field> fields) {}

  private final OutputStyle style;
  private final boolean isBinary;
  private final LongSupplier wallClockMicros;
  private final Consumer<ByteWriter> output;
  private final Map<Integer, Relation> relationsByStreamId = new HashMap<>();
  private ByteWriter writer = new ByteWriter();
  private long sendMicros;
  private long lsn;
  private boolean isInTransaction;

  public PgOutputEncoder(
      OutputStyle style,
      boolean isBinary,
      LongSupplier wallClockMicros,
      Consumer<ByteWriter> output) {
    this.style = style;
    this.isBinary = isBinary;
    this.wallClockMicros = wallClockMicros;
    this.output = output;
  }

  public void writeKeepalive(long endLsn, boolean requestsReply) {
    writer.writeByte('k');
    writer.writeLong(endLsn);
    writer.writeLong(wallClockMicros.getAsLong() - YEAR_2000_MICROS);
    writer.writeBoolean(requestsReply);
    sendMessage();
  }

  /** Writes the messages that precede the row changes of {@code transaction}, or of its part. */
  public void writeBegin(DecodedTransaction transaction) {
    LoggedTransaction source = transaction.source();
    sendMicros = wallClockMicros.getAsLong() - YEAR_2000_MICROS;
    lsn = source.beginLsn();
    if (!isInTransaction) {
      isInTransaction = true;
      beginMessage('B', lsn);
      writer.writeLong(source.commitLsn());
      writeCommitTime(source);
      writer.writeInt(
          FIRST_TRANSACTION_ID
              + Math.floorMod(source.commitLsn(), Integer.MAX_VALUE - FIRST_TRANSACTION_ID));
      sendMessage();
    }
    if (!transaction.truncatedTables().isEmpty()) {
      writeTruncate(transaction.truncatedTables());
    }
  }

  /** Tables that were truncated under the same name are one table in a subscriber. */
  private void writeTruncate(List<TableSchema> tables) {
    var oidsByName = new LinkedHashMap<TableName, Integer>();
    for (TableSchema tableSchema : tables) {
      Table table = tableSchema.getTable();
      TableName name =
          Objects.requireNonNullElse(
              table.streamProperties().truncationName(), TableName.of(table));
      describeTable(
          tableSchema,
          name.equals(TableName.of(table))
              ? null
              : new RowEvent.Target(
                  name.schemaName(), name.name(), List.of(), List.of(), List.of()));
      oidsByName.put(name, table.getOid());
    }
    beginMessage('T', ++lsn);
    writer.writeInt(oidsByName.size());
    writer.writeByte(0);
    oidsByName.values().forEach(writer::writeInt);
    sendMessage();
  }

  public void writeChange(DecodedTransaction.Change change) {
    Relation relation = describeTable(change.table(), change.target());
    beginMessage(
        change.oldValue() == null ? 'I' : change.newValue() == null ? 'D' : 'U',
        change.lsn() != 0 ? change.lsn() : ++lsn);
    writer.writeInt(change.table().getTable().getOid());
    if (change.oldValue() != null
        && (relation.hasFullIdentity || change.newValue() == null || change.changesPrimaryKey())) {
      writeTuple(relation.hasFullIdentity ? 'O' : 'K', relation, change.decodeOldRow().values());
    }
    if (change.newValue() != null) {
      writeTuple('N', relation, change.decodeNewRow().values());
    }
    sendMessage();
  }

  public void writeCommit(LoggedTransaction source) {
    isInTransaction = false;
    beginMessage('C', source.getEndLsn());
    writer.writeByte(0);
    writer.writeLong(source.commitLsn());
    writer.writeLong(source.getEndLsn());
    writeCommitTime(source);
    sendMessage();
  }

  private void writeCommitTime(LoggedTransaction source) {
    writer.writeLong((source.timestamp() >> HybridClock.LOGICAL_BITS) - YEAR_2000_MICROS);
  }

  private void writeTuple(char kind, Relation relation, @Nullable Object[] values) {
    writer.writeByte(kind);
    writer.writeShort(relation.fields.size());
    for (Field field : relation.fields) {
      Object value = values[field.column.id()];
      if (value == null || (kind == 'K' && !field.isIdentity)) {
        writer.writeByte('n');
      } else if (isBinary) {
        writer.writeByte('b');
        field.codec.writeField(writer, value);
      } else {
        byte[] text = field.codec.formatText(value, style.zone()).getBytes(StandardCharsets.UTF_8);
        writer.writeByte('t');
        writer.writeInt(text.length);
        writer.writeRaw(text);
      }
    }
  }

  /** Sends a Relation message unless the consumer has one of this catalog version. */
  private Relation describeTable(TableSchema tableSchema, RowEvent.@Nullable Target target) {
    Table table = tableSchema.getTable();
    Relation relation = relationsByStreamId.get(table.streamProperties().id());
    if (relation == null
        || !relation.table.equals(tableSchema)
        || !Objects.equals(relation.target, target)) {
      boolean hasFullIdentity = StreamProperties.usesFullIdentity(table);
      relation =
          new Relation(
              tableSchema,
              target,
              hasFullIdentity,
              streamColumns(table, target)
                  .map(
                      named -> {
                        Column column = table.columns().get(named.id());
                        SqlType type = SqlType.of(column.type());
                        return new Field(
                            named.name(),
                            column,
                            type,
                            style.getCodec(type),
                            hasFullIdentity || table.primaryKeyColumnIds().contains(column.id()));
                      })
                  .toList());
      relationsByStreamId.put(table.streamProperties().id(), relation);
      relation.fields.stream()
          .map(Field::type)
          .filter(type -> type.findEnumType() != null)
          .forEach(this::writeType);
      writeRelation(relation);
    }
    return relation;
  }

  private static Stream<RowEvent.NamedColumn> streamColumns(
      Table table, RowEvent.@Nullable Target target) {
    if (target != null && !target.columns().isEmpty()) {
      return target.columns().stream();
    }
    return table.columns().stream()
        .filter(Column::isTransferred)
        .filter(column -> target == null || !target.absentColumnIds().contains(column.id()))
        .map(RowEvent.NamedColumn::of);
  }

  private void writeType(SqlType type) {
    beginMessage('Y', 0);
    writer.writeInt(type.getOid());
    writeString(requireNonNull(type.findEnumType()).getNamespace().schemaName());
    writeString(type.getInternalName());
    sendMessage();
  }

  private void writeRelation(Relation relation) {
    Table table = relation.table.getTable();
    beginMessage('R', 0);
    writer.writeInt(table.getOid());
    RowEvent.Target target = relation.target;
    writeString(target == null ? table.namespace().schemaName() : target.schemaName());
    writeString(target == null ? table.name() : target.tableName());
    writer.writeByte(relation.hasFullIdentity ? 'f' : 'd');
    writer.writeShort(relation.fields.size());
    for (Field field : relation.fields) {
      writer.writeBoolean(field.isIdentity);
      writeString(field.name);
      writer.writeInt(field.type.getOid());
      writer.writeInt(field.column.type().modifier());
    }
    sendMessage();
  }

  private void writeString(String text) {
    writer.writeRaw(text.getBytes(StandardCharsets.UTF_8));
    writer.writeByte(0);
  }

  /** As in PostgreSQL, a description has the LSN 0, since it is no position in the stream. */
  private void beginMessage(char kind, long messageLsn) {
    writer.writeByte('w');
    writer.writeLong(messageLsn);
    writer.writeLong(messageLsn);
    writer.writeLong(sendMicros);
    writer.writeByte(kind);
  }

  private void sendMessage() {
    output.accept(writer);
    if (writer.getSize() > MAX_RETAINED_BUFFER_BYTES) {
      writer = new ByteWriter();
    }
    writer.truncate(0);
  }
}
