package io.kindb.sql.execution;

import static java.util.Objects.requireNonNull;

import io.kindb.catalog.Column;
import io.kindb.catalog.DatabaseLock;
import io.kindb.catalog.SqlException;
import io.kindb.catalog.Trigger;
import io.kindb.runtime.Promise;
import io.kindb.runtime.Unit;
import io.kindb.sql.copy.CopyFormat;
import io.kindb.sql.copy.RowDecoder;
import io.kindb.sql.ddl.DumpMarkers;
import io.kindb.sql.expression.BoundCast;
import io.kindb.sql.expression.BoundColumn;
import io.kindb.sql.expression.BoundExpression;
import io.kindb.sql.type.ModifiedType;
import io.kindb.sql.type.SqlType;
import io.kindb.sql.type.TypeCodec;
import io.kindb.transaction.RowWrites;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Inserts the rows that the client sends, and emits them.
 *
 * @param columns the columns that each line lists
 * @param fieldValues for each of those, the conversion of the row of a line's fields
 * @param columnValues for each column id, an expression over the row of converted fields
 */
public record CopyFrom(
    CopyFormat format,
    List<Column> columns,
    List<BoundExpression> fieldValues,
    List<BoundExpression> columnValues,
    RowConstraints constraints)
    implements Operator {
  /**
   * With the value {@code on}, rows may exceed the row limit, as the default of an added column
   * makes stored rows do, and values have the {@linkplain TypeCodec#withDumpLimits limits of a
   * dump}.
   */
  public static final String OVERSIZED_ROWS_SETTING = DumpMarkers.LOADING_SETTING;

  /**
   * With the value {@code on}, a COPY, a TRUNCATE or an INSERT without DO UPDATE fires no trigger,
   * as a restore needs. It takes the privilege to disable one.
   */
  public static final String SKIP_TRIGGERS_SETTING = "kindb.skip_insert_triggers";

  /**
   * With an integer as its value, a COPY is the {@link BulkInsert} of the chunk with that id. That
   * needs the lock of the database.
   */
  public static final String BULK_CHUNK_SETTING = "kindb.copy_bulk_chunk";

  @Override
  public RowSource open(Frame frame, long rowLimit) {
    // Rows that are read during a table lock could not commit after its block.
    frame.getRowWrites().checkWritable(constraints.table());
    String chunkId = frame.findSetting(BULK_CHUNK_SETTING);

    return RowSource.defer(
        frame
            .disableRetry()
            .then(
                _ ->
                    chunkId == null || chunkId.isEmpty()
                        ? Promise.of(beginPlainCopy(frame))
                        : beginBulkCopy(frame, chunkId)));
  }

  private interface RowSink {
    void addRow(@Nullable Object[] values, boolean limitsRowSize);
  }

  private RowSource beginPlainCopy(Frame frame) {
    RowWrites writes = frame.getRowWrites();
    RowTriggers triggers = RowTriggers.findForInserts(frame, constraints);
    RowSink sink =
        (values, limitsRowSize) -> writes.insertRow(constraints.table(), values, limitsRowSize);
    return RowTriggers.openStatement(
        triggers,
        List.of(Trigger.Event.INSERT),
        () -> beginCopy(frame, triggers, writes::awaitWriteMemory, sink));
  }

  /**
   * The rows count as older than the NOT VALID checks, as they are in their source, where they have
   * also fired their triggers.
   */
  private Promise<RowSource> beginBulkCopy(Frame frame, String chunkId) {
    var validated =
        new RowConstraints(
            constraints.table(),
            constraints.checks().stream().filter(check -> check.constraint().validated()).toList(),
            Set.of(),
            Map.of());
    StatementExecution execution = frame.getExecution();
    return execution
        .getServices()
        .database()
        .beginBulkInsert(
            constraints.table(),
            Objects.requireNonNullElse(frame.findSetting(DatabaseLock.TOKEN_SETTING), ""),
            (Long) TypeCodec.of(SqlType.BIGINT).parseText(chunkId, frame.getTimeZone()),
            execution::checkRunning)
        .map(
            insert -> {
              execution.setBulkInsert(insert);
              RowSource rows =
                  new CopyFrom(format, columns, fieldValues, columnValues, validated)
                      .beginCopy(frame, null, insert::awaitCapacity, insert::addRow);
              return () ->
                  rows.readBatch()
                      .then(
                          batch ->
                              batch.isEmpty()
                                  ? insert.flushRows().map(_ -> batch)
                                  : Promise.of(batch));
            });
  }

  private RowSource beginCopy(
      Frame frame,
      @Nullable RowTriggers triggers,
      Supplier<Promise<Unit>> capacityWait,
      RowSink sink) {
    CopyInput input = requireNonNull(frame.getExecution().getInvocation().copyInput());
    input.beginCopyIn(columns.size(), format);
    var decoder = RowDecoder.create(format, constraints.table().getTable().name(), columns);
    boolean limitsRowSize = !"on".equals(frame.findSetting(OVERSIZED_ROWS_SETTING));
    RowSource lines =
        new CopyLineSource(
            frame,
            input,
            decoder,
            limitsRowSize || format.binary()
                ? fieldValues
                : IntStream.range(0, columns.size()).mapToObj(this::bindDumpedField).toList());
    return RowWindow.splitForWrites(frame, lines)
        .mapBatches(
            batch ->
                capacityWait
                    .get()
                    .then(
                        _ ->
                            triggers == null
                                ? frame.evaluateRows(
                                    batch,
                                    line -> insertLine(frame, decoder, line, sink, limitsRowSize))
                                : RowTriggers.writeRows(
                                    batch,
                                    line ->
                                        insertWithTriggers(frame, triggers, line)
                                            .recover(
                                                failure ->
                                                    Promise.failed(
                                                        failure instanceof SqlException error
                                                            ? decoder.addLineContext(
                                                                error,
                                                                (RowDecoder.Line)
                                                                    line[columns.size()])
                                                            : failure)))));
  }

  private Promise<Optional<@Nullable Object[]>> insertWithTriggers(
      Frame frame, RowTriggers triggers, @Nullable Object[] line) {
    return Promise.start(
            () ->
                frame.<@Nullable Object[]>evaluateOnce(_ -> frame.evaluateAll(columnValues, line)))
        .then(values -> triggers.insertRow(constraints, values));
  }

  private BoundExpression bindDumpedField(int index) {
    ModifiedType target = ModifiedType.of(columns.get(index).type());
    TypeCodec codec = TypeCodec.of(target.type()).withDumpLimits();
    return new BoundCast(
        new BoundColumn(index, SqlType.UNKNOWN, -1),
        target.type(),
        target.modifier(),
        (text, context) ->
            target.applyModifier(codec.parseText((String) text, context.getTimeZone()), false));
  }

  private @Nullable Object[] insertLine(
      Frame frame,
      RowDecoder decoder,
      @Nullable Object[] line,
      RowSink sink,
      boolean limitsRowSize) {
    try {
      @Nullable Object[] values =
          constraints.validateRow(frame, frame.evaluateAll(columnValues, line));
      sink.addRow(values, limitsRowSize);
      return values;
    } catch (SqlException exception) {
      throw decoder.addLineContext(exception, (RowDecoder.Line) line[columns.size()]);
    }
  }

  @Override
  public PlanDescription describe() {
    return PlanDescription.of("Copy into " + constraints.table().getTable().name());
  }
}
