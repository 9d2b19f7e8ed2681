package io.kindb.transaction.undo;

import static java.util.Objects.requireNonNull;

import io.kindb.catalog.DeleteBehavior;
import io.kindb.catalog.Edge;
import io.kindb.catalog.ElementState;
import io.kindb.catalog.IndexSchema;
import io.kindb.catalog.Row;
import io.kindb.catalog.SqlException;
import io.kindb.catalog.TableSchema;
import io.kindb.kvclient.IndexWork;
import io.kindb.partition.state.KeyMap;
import io.kindb.runtime.EventLoop;
import io.kindb.runtime.Parallel;
import io.kindb.runtime.Promise;
import io.kindb.runtime.Slices;
import io.kindb.runtime.Unit;
import io.kindb.transaction.RowAccess;
import io.kindb.transaction.ScanRange;
import io.kindb.transaction.constraint.ConstraintErrors;
import io.kindb.transaction.constraint.Edges;
import io.kindb.transaction.constraint.RowConditions;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Decides which changes of a batch can be undone at one snapshot, and writes those. The commit
 * checks every key and reference again, like any other.
 *
 * <p>An <i>optimistic</i> attempt assumes that all keys are free and all parents exist, without
 * reading them. If it {@link #writesAllChanges} and commits, the assumptions have held.
 */
final class BatchAttempt {
  /** What earlier batches have decided about the deleted rows that had a referenced key. */
  interface EarlierRows {
    /** Another row may have the key now, and must not get the children of this one. */
    boolean isSkipped(byte[] key);

    /** Returns true only in a dry run, whose rows are not stored. */
    boolean isPlanned(byte[] key);
  }

  private final EventLoop loop;
  private final RowAccess rows;
  private final ConstraintErrors errors;
  private final EarlierRows earlierRows;
  private final List<Restoration> restorations;
  private final boolean isOptimistic;
  private final SortedMap<Integer, List<Restoration>> restorationsByTableId = new TreeMap<>();

  /** The first change that needs each primary or UNIQUE key. */
  private final Map<byte[], Restoration> holdersByKey = KeyMap.createLookupMap();

  /** The referenced keys of the rows that are skipped for their own values. */
  private final Set<byte[]> skippedKeys = KeyMap.createLookupSet();

  private final Set<byte[]> storedParentKeys = KeyMap.createLookupSet();

  BatchAttempt(
      EventLoop loop,
      RowAccess rows,
      ConstraintErrors errors,
      EarlierRows earlierRows,
      List<Restoration> restorations,
      boolean isOptimistic) {
    this.loop = loop;
    this.rows = rows;
    this.errors = errors;
    this.earlierRows = earlierRows;
    this.restorations = restorations;
    this.isOptimistic = isOptimistic;
    for (Restoration restoration : restorations) {
      if (restoration.isPending()) {
        restorationsByTableId
            .computeIfAbsent(restoration.getTable().getId(), _ -> new ArrayList<>())
            .add(restoration);
      }
    }
  }

  Promise<Unit> decideChanges() {
    return forEachTable(this::readReferencingRows)
        .then(_ -> forEachTable(this::checkKeys))
        .then(_ -> isOptimistic ? Promise.done() : forEachTable(this::readParents))
        .then(
            _ -> {
              restorations.forEach(
                  restoration -> skippedKeys.addAll(restoration.listSkippedKeys()));
              return Promise.repeatWhile(this::applyMissingParents);
            });
  }

  /** Returns whether no change is skipped, wholly or in part. */
  boolean writesAllChanges() {
    return restorations.stream()
        .allMatch(restoration -> restoration.skipReason == null && !restoration.lacksReference);
  }

  Promise<Unit> writeChanges(UndoProgress progress) {
    Map<byte[], Restoration> updatesByKey = KeyMap.createMap();
    return Slices.forEach(
            loop,
            restorations.stream().filter(Restoration::isPending).toList(),
            restoration -> {
              progress.markUndone(restoration.item, restoration.lacksReference);
              writeChange(restoration, updatesByKey);
            })
        .then(_ -> Slices.forEach(loop, List.copyOf(updatesByKey.values()), this::writeUpdate));
  }

  /** The references of one row are collected in {@code updatesByKey}. */
  private void writeChange(Restoration restoration, Map<byte[], Restoration> updatesByKey) {
    Row row = restoration.getNewRow();
    if (restoration.isReference()) {
      Restoration first = updatesByKey.putIfAbsent(row.key(), restoration);
      if (first != null) {
        first.setValues(restoration.restoreColumns(first.getNewRow().values()));
      }
    } else {
      rows.getWrites()
          .restoreRow(restoration.getTable(), requireNonNull(restoration.oldRow), row.values());
    }
  }

  private void writeUpdate(Restoration update) {
    errors.createRowValidator(update.getTable().getTable()).accept(update.getNewRow().values());
    rows.getWrites()
        .updateRow(update.getTable(), requireNonNull(update.oldRow), update.getNewRow().values());
  }

  private Promise<Unit> forEachTable(
      BiFunction<TableSchema, List<Restoration>, Promise<Unit>> step) {
    return Parallel.forEach(
        List.copyOf(restorationsByTableId.values()),
        group ->
            step.apply(
                group.getFirst().getTable(),
                group.stream().filter(Restoration::isPending).toList()));
  }

  private Promise<Unit> readReferencingRows(TableSchema table, List<Restoration> pending) {
    rows.getWrites().checkWritable(table);
    List<Restoration> group = pending.stream().filter(Restoration::isReference).toList();
    if (group.isEmpty()) {
      return Promise.done();
    }
    var keyValues = new ArrayList<@Nullable Object[]>();
    return Slices.forEach(
            loop,
            group,
            reference -> keyValues.add(requireNonNull(reference.findKeyValues()).toArray()))
        .then(_ -> rows.getReads().getRows(table, keyValues))
        .then(
            storedRows -> {
              Iterator<@Nullable Row> remaining = storedRows.iterator();
              return Slices.forEach(
                  loop,
                  group,
                  reference -> reference.setStoredRow(remaining.next(), earlierRows::isPlanned));
            });
  }

  private Promise<Unit> checkKeys(TableSchema table, List<Restoration> pending) {
    List<Restoration> group =
        pending.stream().filter(restoration -> !restoration.isPlanned).toList();
    Consumer<@Nullable Object[]> validator = errors.createRowValidator(table.getTable());
    Promise<Unit> checked =
        Slices.forEach(
                loop,
                group,
                restoration -> recordViolation(restoration, findViolation(restoration, validator)))
            .then(
                _ ->
                    IndexWork.forEach(
                        loop,
                        group.stream().filter(Restoration::isPending).toList(),
                        restoration -> table.estimateKeyWork(restoration.getNewRow()),
                        restoration -> findViolation(restoration, table::checkIndexValues),
                        BatchAttempt::recordViolation))
            .then(_ -> checkKey(table, null, group));
    for (IndexSchema index : table.getIndexes()) {
      if (index.isUnique() && index.getIndex().state() == ElementState.PUBLIC) {
        checked = checked.then(_ -> checkKey(table, index, group));
      }
    }
    return checked;
  }

  private static Optional<String> findViolation(
      Restoration restoration, Consumer<@Nullable Object[]> check) {
    try {
      check.accept(restoration.getNewRow().values());
      return Optional.empty();
    } catch (SqlException violation) {
      return Optional.ofNullable(violation.getMessage());
    }
  }

  private static void recordViolation(Restoration restoration, Optional<String> violation) {
    violation.ifPresent(message -> restoration.skipReason = message);
  }

  /** {@code index} is null for the primary key. */
  private Promise<Unit> checkKey(
      TableSchema table, @Nullable IndexSchema index, List<Restoration> group) {
    List<Integer> columnIds =
        index == null ? table.getTable().primaryKeyColumnIds() : index.getIndex().columnIds();
    List<Restoration> writers =
        group.stream().filter(writer -> writer.isPending() && writer.writesAny(columnIds)).toList();
    var rowValues = new ArrayList<@Nullable Object[]>();
    writers.forEach(writer -> rowValues.add(writer.getNewRow().values()));
    String reason =
        "another row has its key in \"%s\""
            .formatted(index == null ? table.getTable().primaryKeyName() : index.getIndex().name());
    Promise<List<@Nullable Row>> lookup =
        isOptimistic
            ? Promise.of(Collections.nCopies(writers.size(), null))
            : rows.getWrites().findConflicts(table, index, rowValues, /* keysOnly= */ true);
    return lookup.then(
        conflicts -> {
          Iterator<@Nullable Row> remaining = conflicts.iterator();
          return Slices.forEach(
              loop,
              writers,
              writer -> {
                Row row = writer.getNewRow();
                Row conflict = remaining.next();
                byte[] key = index == null ? row.key() : RowConditions.computeUniqueKey(index, row);
                if ((conflict != null && !(writer.isReference() && conflict.isSameRow(row)))
                    || (key != null && holdersByKey.putIfAbsent(key, writer) != null)) {
                  writer.skipReason = reason;
                }
              });
        });
  }

  private Promise<Unit> readParents(TableSchema table, List<Restoration> group) {
    return Parallel.forEach(table.getParentEdges(), edge -> readParents(edge, group));
  }

  private Promise<Unit> readParents(Edge edge, List<Restoration> group) {
    Map<byte[], @Nullable Object[]> valuesByKey = KeyMap.createMap();
    return Slices.forEach(
            loop,
            group,
            child -> {
              byte[] key = findParentKey(edge, child);
              if (key != null && !holdersByKey.containsKey(key) && !earlierRows.isPlanned(key)) {
                valuesByKey.computeIfAbsent(
                    key,
                    _ ->
                        edge.getReverseIndex()
                            .getKeyCodec()
                            .extractValues(child.getNewRow().values()));
              }
            })
        .then(_ -> readParents(edge, valuesByKey));
  }

  private Promise<Unit> readParents(Edge edge, Map<byte[], @Nullable Object[]> valuesByKey) {
    IndexSchema index = Edges.findParentIndex(edge);
    if (index == null) {
      return rows.getReads()
          .getRows(edge.getParent(), new ArrayList<>(valuesByKey.values()))
          .map(
              parents -> {
                parents.stream()
                    .filter(Objects::nonNull)
                    .map(Row::key)
                    .forEach(storedParentKeys::add);
                return Unit.VALUE;
              });
    }
    return Parallel.forEach(
        List.copyOf(valuesByKey.entrySet()),
        entry ->
            rows.getReads()
                .scanRows(
                    new ScanRange(
                        edge.getParent(),
                        index,
                        entry.getValue(),
                        null,
                        null,
                        ScanRange.Order.ASCENDING,
                        1))
                .fetchRows()
                .map(parents -> !parents.isEmpty() && storedParentKeys.add(entry.getKey())));
  }

  /** Makes one pass over the batch, and yields whether it has changed a decision. */
  private Promise<Boolean> applyMissingParents() {
    boolean[] hasChanged = {false};
    return Slices.forEach(
            loop,
            restorations,
            child -> hasChanged[0] |= child.isPending() && applyMissingParents(child))
        .map(_ -> hasChanged[0]);
  }

  /** Applies the action of each edge whose parent is missing. Returns whether there was one. */
  private boolean applyMissingParents(Restoration child) {
    for (Edge edge : child.getTable().getParentEdges()) {
      byte[] key = findParentKey(edge, child);
      if (key == null || hasParent(key)) {
        continue;
      }
      if (child.completesRow) {
        child.omitReference(edge);
      } else if (!child.isReference() && edge.getDeleteBehavior() == DeleteBehavior.SET_NULL) {
        child.setValues(edge.clearReference(child.getNewRow().values()));
        child.lacksReference = true;
      } else {
        child.skipReason =
            "its parent in \"%s\" is missing or was skipped"
                .formatted(edge.getParent().getTable().name());
      }
      return true;
    }
    return false;
  }

  private boolean hasParent(byte[] key) {
    Restoration holder = holdersByKey.get(key);
    if (holder != null) {
      return holder.isPending();
    }
    return !earlierRows.isSkipped(key)
        && !skippedKeys.contains(key)
        && (isOptimistic || storedParentKeys.contains(key) || earlierRows.isPlanned(key));
  }

  private static byte @Nullable [] findParentKey(Edge edge, Restoration child) {
    return edge.isEnforcedOnWrites() && child.writesAny(edge.getForeignKey().childColumnIds())
        ? Edges.computeParentKey(edge, child.getNewRow())
        : null;
  }
}
