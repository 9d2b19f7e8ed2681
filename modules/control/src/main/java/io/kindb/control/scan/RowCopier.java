package io.kindb.control.scan;

import static java.util.Objects.requireNonNull;

import io.kindb.catalog.KeyCodec;
import io.kindb.catalog.Keys;
import io.kindb.catalog.Row;
import io.kindb.catalog.RowCodec;
import io.kindb.catalog.RowConversion;
import io.kindb.catalog.Schema;
import io.kindb.catalog.SqlException;
import io.kindb.catalog.Table;
import io.kindb.catalog.TableSchema;
import io.kindb.control.plan.Work;
import io.kindb.control.scan.ScanTask.Cursor;
import io.kindb.kvclient.Gateway;
import io.kindb.kvclient.IndexWork;
import io.kindb.partition.protocol.PartitionResponse.Page;
import io.kindb.partition.protocol.Write.PutRow;
import io.kindb.runtime.Bytes;
import io.kindb.runtime.Promise;
import io.kindb.runtime.Unit;
import io.kindb.transaction.RowEvaluator;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Converts the rows of a table, and inserts them into its replacement. Either nothing changes the
 * table, or a {@link ChangeCopier} follows.
 *
 * <p>Invariant: each row is copied once, however often its task is repeated. A copy's stamp is
 * derived from its source's key, which tells an earlier attempt's copy from a duplicate key. If the
 * new key is not repeatable, the first conversion of each row is stored in a scratch relation
 * beside that row, and every attempt copies that one.
 */
final class RowCopier implements PageProcessor {

  private record UncheckedCopy(Row row, PutRow put) {}

  /** The buffer is sorted in one turn of the event loop. */
  private static final int MAX_BUFFER_BYTES = 4 << 20;

  private final PartitionAccess access;
  private final Work.CopyRows work;
  private final TableSchema source;
  private final TableSchema target;
  private final CopyConverter converter;
  private final Violations violations;
  private final NavigableMap<byte[], PutRow> copiesByKey = new TreeMap<>(Bytes.ORDER);

  private long bufferedBytes;

  RowCopier(
      Gateway gateway,
      PartitionAccess access,
      Schema schema,
      Work.CopyRows work,
      RowEvaluator evaluator) {
    this.access = access;
    this.work = work;
    source = schema.getTable(work.sourceTableId());
    target = schema.getTable(work.targetTableId());
    converter = new CopyConverter(gateway, schema, work, evaluator);
    violations = new Violations(target.getTable(), evaluator);
  }

  @Override
  public Promise<Optional<Cursor>> processPage(Cursor cursor) {
    return access
        .scanRows(source.getId(), cursor)
        .then(
            page ->
                converter
                    .drawSequenceValues(page.keys().size())
                    .then(
                        sequenceValues ->
                            access.evaluatePage(
                                page,
                                countWorkerExpressions(),
                                () -> convertRows(page, sequenceValues)))
                    .then(this::checkCopies)
                    .then(
                        converted ->
                            selectFirstConversions(page, converted)
                                .map(
                                    copies -> {
                                      copies.forEach(this::bufferCopy);
                                      return access.advanceCursor(page, copies.size());
                                    })));
  }

  @Override
  public boolean isBufferFull() {
    return bufferedBytes >= Math.min(MAX_BUFFER_BYTES, access.getBufferBytes());
  }

  @Override
  public Promise<Unit> flush() {
    return access.runInBatches(
        copiesByKey.values(),
        PutRow::key,
        batch -> access.insertAbsentRows(batch, this::checkSameSource));
  }

  /** An expression that is not repeatable may use the event loop's random generator. */
  private int countWorkerExpressions() {
    RowConversion conversion = work.conversion();
    return conversion != null
            && conversion.assignments().stream().allMatch(RowConversion.Assignment::repeatable)
        ? conversion.assignments().size()
        : 0;
  }

  /** Returns the copies of the first rows of {@code page}. */
  private List<UncheckedCopy> convertRows(Page page, List<List<Long>> sequenceValues) {
    var copies = new ArrayList<UncheckedCopy>();
    long sizeBytes = 0;
    for (int index = 0;
        index < page.keys().size() && sizeBytes < PartitionAccess.MAX_OUTPUT_BYTES;
        index++) {
      byte[] key = page.keys().get(index);
      Row row = source.getRowCodec().decodeRow(key, requireNonNull(page.values().get(index)));
      copies.add(
          createCopy(
              key, row.creationStamp(), converter.convertValues(row, sequenceValues.get(index))));
      sizeBytes += copies.getLast().put.key().length + copies.getLast().put.payload().length;
    }
    return copies;
  }

  private Promise<List<PutRow>> checkCopies(List<UncheckedCopy> unchecked) {
    var checked = new ArrayList<PutRow>();
    return IndexWork.forEach(
            access.getLoop(),
            unchecked,
            copy -> target.estimateKeyWork(copy.row),
            this::findIndexViolation,
            (copy, violation) -> {
              if (violation.isPresent()) {
                throw violation.orElseThrow();
              }
              checked.add(copy.put);
            })
        .map(_ -> checked);
  }

  private Optional<SqlException> findIndexViolation(UncheckedCopy copy) {
    try {
      target.checkIndexValues(copy.row.values());
      return Optional.empty();
    } catch (SqlException violation) {
      return Optional.of(violation);
    }
  }

  private UncheckedCopy createCopy(byte[] sourceKey, long sourceStamp, @Nullable Object[] values) {
    for (int columnId : target.getTable().primaryKeyColumnIds()) {
      if (values[columnId] == null) {
        throw violations.createNullValueError(columnId, values);
      }
    }
    Row row = target.createUncheckedRow(values, Row.deriveStamp(sourceKey));
    return new UncheckedCopy(row, converter.encodeCopy(row, sourceStamp));
  }

  /** Replaces each copy with the one that an earlier attempt has stored, if there is one. */
  private Promise<List<PutRow>> selectFirstConversions(Page page, List<PutRow> copies) {
    if (work.scratchRelationId() == 0) {
      return Promise.of(copies);
    }
    var scratchRows = new ArrayList<PutRow>();
    var indexesByKey = new TreeMap<byte[], Integer>(Bytes.ORDER);
    for (int index = 0; index < copies.size(); index++) {
      byte[] scratchKey = Keys.replaceRelation(page.keys().get(index), work.scratchRelationId());
      scratchRows.add(new PutRow(scratchKey, copies.get(index).payload()));
      indexesByKey.put(scratchKey, index);
    }
    return access
        .insertAbsentRows(
            scratchRows,
            (scratchRow, storedValue) -> {
              int index = requireNonNull(indexesByKey.get(scratchRow.key()));
              Row first = target.getRowCodec().decodeRow(scratchRow.key(), storedValue);
              copies.set(
                  index, createCopy(page.keys().get(index), first.keyStamp(), first.values()).put);
            })
        .map(_ -> copies);
  }

  private void bufferCopy(PutRow copy) {
    if (copiesByKey.putIfAbsent(copy.key(), copy) != null) {
      throw createDuplicateError(decodeCopy(copy));
    }
    bufferedBytes += copy.key().length + copy.payload().length;
  }

  /**
   * A job that format version 1 planned has no conversion. Its earlier copies have their sources'
   * stamps, and keep their hidden keys.
   */
  private void checkSameSource(PutRow copy, byte[] storedValue) {
    Row row = decodeCopy(copy);
    Row storedRow = target.getRowCodec().decodeRow(copy.key(), storedValue);
    KeyCodec sourceKey = source.getPrimaryKeyCodec();
    boolean sameSource =
        work.conversion() != null
            ? row.creationStamp() == storedRow.creationStamp()
            : Arrays.equals(
                sourceKey.extractValues(row.values()), sourceKey.extractValues(storedRow.values()));
    if (!sameSource) {
      throw createDuplicateError(row);
    }
  }

  private Row decodeCopy(PutRow copy) {
    return target
        .getRowCodec()
        .decodeRow(copy.key(), RowCodec.createStoredValue(0, copy.payload()));
  }

  private SqlException createDuplicateError(Row row) {
    Table table = target.getTable();
    return violations.createDuplicateError(
        table.primaryKeyName(), table.primaryKeyColumnIds(), row);
  }
}
