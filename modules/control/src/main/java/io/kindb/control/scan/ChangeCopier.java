package io.kindb.control.scan;

import io.kindb.catalog.IndexSchema;
import io.kindb.catalog.Keys;
import io.kindb.catalog.Row;
import io.kindb.catalog.Schema;
import io.kindb.catalog.TableSchema;
import io.kindb.control.plan.Work;
import io.kindb.control.scan.ScanTask.Cursor;
import io.kindb.kvclient.Gateway;
import io.kindb.kvclient.IndexWork;
import io.kindb.partition.protocol.Condition;
import io.kindb.partition.protocol.LockMode;
import io.kindb.partition.protocol.RowLockMode;
import io.kindb.partition.protocol.Write;
import io.kindb.partition.state.ChangeMarkers;
import io.kindb.runtime.Bytes;
import io.kindb.runtime.Promise;
import io.kindb.runtime.Unit;
import io.kindb.runtime.UnreachableException;
import io.kindb.transaction.RowEvaluator;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * Brings the copies of the rows that have {@link ChangeMarkers} up to date.
 *
 * <p>Invariant (I1): every copy has its index entries. So new entries are written before their row,
 * and old ones are removed after it. A changed entry gets a random stamp, so no removed one recurs.
 *
 * <p>Several attempts of a task may run at once. Each reads a source after its marker was written,
 * so any attempt's copy is new enough, and replaces only the version whose entries it has compared.
 */
final class ChangeCopier implements PageProcessor {
  private record Change(
      Condition condition, Write write, List<byte[]> addedKeys, List<byte[]> removedKeys) {}

  /** A change whose entries are still unknown. */
  private record Difference(Write write, @Nullable Row oldCopy, @Nullable Row newCopy) {}

  /** The buffer is sorted in one turn of the event loop. */
  private static final int MAX_BUFFER_BYTES = 2 << 20;

  /** The objects of a change, and of each of its entries. */
  private static final int OVERHEAD_BYTES = 128;

  private final PartitionAccess access;
  private final int markerRelationId;
  private final TableSchema source;
  private final TableSchema target;
  private final CopyConverter converter;
  private final Consumer<Row> rowCheck;
  private final RandomGenerator random;
  private final NavigableMap<byte[], Change> changesByKey = new TreeMap<>(Bytes.ORDER);
  private final List<Difference> differences = new ArrayList<>();
  private long bufferedBytes;

  ChangeCopier(
      Gateway gateway,
      PartitionAccess access,
      Schema schema,
      Work.CopyChanges work,
      RowEvaluator evaluator) {
    this.access = access;
    markerRelationId = work.markerRelationId();
    source = schema.getTable(work.copy().sourceTableId());
    target = schema.getTable(work.copy().targetTableId());
    converter = new CopyConverter(gateway, schema, work.copy(), evaluator);
    rowCheck = RowValidator.createZonedRowCheck(target, work.validation(), evaluator);
    random = gateway.loop().getRandom();
  }

  /** A page ends at its first prefix, and where its rows exceed one response. */
  @Override
  public Promise<Optional<Cursor>> processPage(Cursor cursor) {
    return access
        .scanEntries(markerRelationId, cursor)
        .then(
            page -> {
              if (page.keys().isEmpty()) {
                return Promise.of(Optional.empty());
              }
              if (ChangeMarkers.isPrefix(page.keys().getFirst())) {
                return removeCopies(page.keys().getFirst()).map(_ -> access.advanceCursor(page, 1));
              }
              List<byte[]> sourceKeys =
                  page.keys().stream()
                      .takeWhile(key -> !ChangeMarkers.isPrefix(key))
                      .map(key -> ChangeMarkers.getMarkedKey(key, source.getId()))
                      .toList();
              return compareRows(sourceKeys).map(rowCount -> access.advanceCursor(page, rowCount));
            });
  }

  @Override
  public boolean isBufferFull() {
    return bufferedBytes >= Math.min(MAX_BUFFER_BYTES, access.getBufferBytes());
  }

  @Override
  public Promise<Unit> flush() {
    return writeChanges(changesByKey.values());
  }

  /** Buffers the changes of one or more of the first {@code sourceKeys}, and yields how many. */
  private Promise<Integer> compareRows(List<byte[]> sourceKeys) {
    return access
        .getFirstRows(sourceKeys)
        .then(
            sources -> {
              List<byte[]> copyKeys =
                  sourceKeys.subList(0, sources.values().size()).stream()
                      .map(key -> Keys.replaceRelation(key, target.getId()))
                      .toList();
              return converter
                  .drawSequenceValues(copyKeys.size())
                  .then(
                      sequenceValues ->
                          access.visitRows(
                              copyKeys,
                              (copy, index) ->
                                  compareRow(
                                      decodeRow(
                                          source,
                                          sourceKeys.get(index),
                                          sources.values().get(index)),
                                      decodeRow(target, copyKeys.get(index), copy.value()),
                                      sequenceValues.get(index)),
                              () -> computeChanges(this::bufferChange)))
                  .map(_ -> copyKeys.size());
            });
  }

  private void compareRow(
      @Nullable Row sourceRow, @Nullable Row oldCopy, List<Long> sequenceValues) {
    if (sourceRow != null) {
      differences.add(createReplacement(sourceRow, oldCopy, sequenceValues));
    } else if (oldCopy != null) {
      differences.add(createRemoval(oldCopy));
    }
  }

  private Difference createReplacement(
      Row sourceRow, @Nullable Row oldCopy, List<Long> sequenceValues) {
    @Nullable Object[] values = converter.convertValues(sourceRow, sequenceValues);
    long stamp = Row.generateStamp(random);
    Row copy =
        oldCopy == null
            ? target.createUncheckedRow(values, stamp)
            : target.updateRowWithoutLimits(oldCopy, values, stamp);
    rowCheck.accept(copy);
    return new Difference(converter.encodeCopy(copy, sourceRow.creationStamp()), oldCopy, copy);
  }

  private static Difference createRemoval(Row copy) {
    return new Difference(new Write.RemoveRow(copy.key()), copy, null);
  }

  /** Passes the change of each collected difference to {@code consumer}. */
  private Promise<Unit> computeChanges(Consumer<Change> consumer) {
    List<Difference> collected = List.copyOf(differences);
    differences.clear();
    return IndexWork.forEach(
        access.getLoop(),
        collected,
        difference ->
            target.estimateKeyWork(difference.oldCopy) + target.estimateKeyWork(difference.newCopy),
        this::computeChange,
        (_, change) -> consumer.accept(change));
  }

  private Change computeChange(Difference difference) {
    Row oldCopy = difference.oldCopy;
    Row newCopy = difference.newCopy;
    if (newCopy != null
        && (oldCopy == null || !Arrays.equals(oldCopy.columnStamps(), newCopy.columnStamps()))) {
      target.checkIndexValues(newCopy.values());
    }
    List<byte[]> oldKeys = listEntryKeys(oldCopy);
    List<byte[]> newKeys = listEntryKeys(newCopy);
    return new Change(
        oldCopy == null
            ? new Condition.RowAbsent(difference.write.key(), LockMode.EXCLUSIVE)
            : requireVersion(oldCopy),
        difference.write,
        subtractKeys(newKeys, oldKeys),
        subtractKeys(oldKeys, newKeys));
  }

  private void bufferChange(Change change) {
    changesByKey.put(change.write.key(), change);
    bufferedBytes += OVERHEAD_BYTES + change.write.key().length;
    bufferedBytes += change.write instanceof Write.PutRow put ? put.payload().length : 0;
    for (List<byte[]> entryKeys : List.of(change.addedKeys, change.removedKeys)) {
      entryKeys.forEach(key -> bufferedBytes += OVERHEAD_BYTES + key.length);
    }
  }

  /**
   * Removes the copies below a marked prefix whose sources are absent. A row that was inserted
   * there since has a marker of its own.
   */
  private Promise<Unit> removeCopies(byte[] markerKey) {
    byte[] prefix = ChangeMarkers.getMarkedKey(markerKey, target.getId());
    byte[][] startKey = {prefix};
    return Promise.repeatWhile(
        () ->
            access
                .scanRows(startKey[0], Bytes.computePrefixEnd(prefix))
                .then(
                    copies -> {
                      var removals = new ArrayList<Change>();
                      PartitionAccess.findNextCursor(copies)
                          .ifPresent(next -> startKey[0] = next.startKey());
                      return access
                          .visitRows(
                              copies.keys().stream()
                                  .map(key -> Keys.replaceRelation(key, source.getId()))
                                  .toList(),
                              (sourceRow, index) -> {
                                Row copy =
                                    decodeRow(
                                        target,
                                        copies.keys().get(index),
                                        copies.values().get(index));
                                if (copy != null && sourceRow.value() == null) {
                                  differences.add(createRemoval(copy));
                                  changesByKey.remove(copy.key());
                                }
                              },
                              () -> computeChanges(removals::add))
                          .then(_ -> writeChanges(removals))
                          .map(_ -> copies.hasMore());
                    }));
  }

  private Promise<Unit> writeChanges(Collection<Change> changes) {
    return access
        .putEntries(collectKeys(changes, Change::addedKeys))
        .then(_ -> access.runInBatches(changes, change -> change.write.key(), this::writeRows))
        .then(_ -> access.removeEntries(collectKeys(changes, Change::removedKeys)));
  }

  private Promise<Unit> writeRows(List<Change> batch) {
    return access
        .commitWrites(
            batch.stream().map(Change::condition).toList(),
            batch.stream().map(Change::write).toList())
        .then(
            isCommitted ->
                isCommitted
                    ? Promise.done()
                    : Promise.failed(new UnreachableException("another task has changed a copy")));
  }

  private List<byte[]> listEntryKeys(@Nullable Row copy) {
    var entryKeys = new ArrayList<byte[]>();
    for (IndexSchema index : target.getIndexes()) {
      entryKeys.addAll(index.computeEntryKeys(copy));
    }
    return entryKeys;
  }

  private static Condition requireVersion(Row copy) {
    return new Condition.RowLive(
        copy.key(), LockMode.EXCLUSIVE, copy.version(), Condition.ANY, RowLockMode.UPDATE);
  }

  private static @Nullable Row decodeRow(TableSchema table, byte[] key, byte @Nullable [] value) {
    return value == null ? null : table.getRowCodec().decodeRow(key, value);
  }

  private static List<byte[]> subtractKeys(List<byte[]> keys, List<byte[]> excludedKeys) {
    var remainingKeys = new TreeSet<>(Bytes.ORDER);
    remainingKeys.addAll(keys);
    excludedKeys.forEach(remainingKeys::remove);
    return List.copyOf(remainingKeys);
  }

  private static List<byte[]> collectKeys(
      Collection<Change> changes, Function<Change, List<byte[]>> keyGetter) {
    return changes.stream().map(keyGetter).flatMap(List::stream).toList();
  }
}
