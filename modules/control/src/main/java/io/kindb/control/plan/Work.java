package io.kindb.control.plan;

import io.kindb.catalog.Catalog;
import io.kindb.catalog.CheckConstraint;
import io.kindb.catalog.ForeignKey;
import io.kindb.catalog.RowConversion;
import io.kindb.runtime.Since;
import io.kindb.runtime.Tag;
import java.time.ZoneId;
import java.util.List;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A pass over all partitions, which runs once every transaction of earlier versions has drained.
 */
public sealed interface Work {
  /** Returns this work with the time zone of its session. */
  default Work withTimeZone(ZoneId timeZone) {
    return this;
  }

  /** Returns the tables and foreign keys of {@code catalog} whose definitions this work uses. */
  default List<Integer> listElementIds(Catalog catalog) {
    return switch (this) {
      case Backfill work -> List.of(work.tableId);
      case ValidateRows work -> List.of(work.tableId);
      case ValidateUnique work -> List.of(work.tableId);
      case RemoveStaleEntries work -> List.of(work.tableId);
      case RepairEntries work -> List.of(work.tableId);
      case CopyRows work -> List.of(work.sourceTableId, work.targetTableId);
      case MarkChanges work -> List.of(work.tableId);
      case CopyChanges work -> work.copy.listElementIds(catalog);
      case RepairRows work -> work.rewrite.copy().listElementIds(catalog);
      case ValidateReferences work ->
          catalog.foreignKeys().stream()
              .filter(key -> key.id() == work.foreignKeyId)
              .flatMap(key -> Stream.of(key.id(), key.childTableId(), key.parentTableId()))
              .toList();
    };
  }

  /** Returns whether this work writes index entries, which an interrupted task may leave stale. */
  default boolean writesEntries() {
    return this instanceof Backfill || this instanceof CopyChanges;
  }

  /** Returns whether this work may continue under the versions that other jobs publish. */
  default boolean canRunInBackground() {
    return switch (this) {
      case Backfill _, ValidateRows _, ValidateUnique _, ValidateReferences _ -> true;
      case CopyRows _,
          MarkChanges _,
          CopyChanges _,
          RemoveStaleEntries _,
          RepairEntries _,
          RepairRows _ ->
          false;
    };
  }

  /** Adds the entries that existing rows have in the indexes {@code indexIds}. */
  @Tag(1)
  record Backfill(int tableId, List<Integer> indexIds) implements Work {}

  /**
   * Checks the conditions that depend on one row alone: those listed, and always the size of its
   * entries after SET NULL.
   */
  @Tag(2)
  record ValidateRows(
      int tableId,
      List<Integer> notNullColumnIds,
      List<CheckConstraint> checks,
      List<ForeignKey> matchFullKeys,
      @Since(4) @Nullable String timeZoneId)
      implements Work {
    /** Creates a validation whose CHECK constraints are evaluated in UTC. */
    public ValidateRows(
        int tableId,
        List<Integer> notNullColumnIds,
        List<CheckConstraint> checks,
        List<ForeignKey> matchFullKeys) {
      this(tableId, notNullColumnIds, checks, matchFullKeys, null);
    }

    @Override
    public ValidateRows withTimeZone(ZoneId timeZone) {
      return new ValidateRows(tableId, notNullColumnIds, checks, matchFullKeys, timeZone.getId());
    }

    ValidateRows mapChecks(UnaryOperator<CheckConstraint> mapper) {
      return new ValidateRows(
          tableId,
          notNullColumnIds,
          checks.stream().map(mapper).toList(),
          matchFullKeys,
          timeZoneId);
    }
  }

  @Tag(3)
  record ValidateUnique(int tableId, int indexId) implements Work {}

  /**
   * Checks that every reference under {@code foreignKeyId} has a parent.
   *
   * @param constraintName the name to report, which differs if the key stands in for a new twin
   */
  @Tag(4)
  record ValidateReferences(int foreignKeyId, String constraintName) implements Work {}

  /**
   * Converts the rows of a table, and inserts them into another. Changes of the table meanwhile
   * need {@link CopyChanges}.
   *
   * @param conversion null in a job that format version 1 planned, which keeps all values
   * @param scratchRelationId if the new primary key is not repeatable, an id that no catalog uses
   *     and whose data is reclaimed with the job; otherwise 0
   */
  @Tag(5)
  record CopyRows(
      int sourceTableId,
      int targetTableId,
      @Since(2) @Nullable RowConversion conversion,
      @Since(2) int scratchRelationId)
      implements Work {}

  /**
   * Has every partition mark the later changes of a table in {@code markerRelationId}, an id that
   * no catalog uses and whose data is reclaimed with the job.
   */
  @Tag(30)
  @Since(5)
  record MarkChanges(int tableId, int markerRelationId) implements Work {}

  /**
   * Repeats {@code copy}, which keeps the primary key, for the rows that are marked in {@code
   * markerRelationId}. It maintains the indexes of the copies, and checks {@code validation}.
   */
  @Tag(31)
  @Since(5)
  record CopyChanges(CopyRows copy, int markerRelationId, ValidateRows validation) implements Work {
    @Override
    public Work withTimeZone(ZoneId timeZone) {
      return new CopyChanges(copy, markerRelationId, validation.withTimeZone(timeZone));
    }
  }

  /** Removes the entries that an interrupted backfill added for rows that changed meanwhile. */
  @Tag(6)
  record RemoveStaleEntries(int tableId, int indexId) implements Work {}

  /** Repeats the backfill of reverse indexes that a partition has lost. It belongs to no job. */
  @Tag(21)
  @Since(4)
  record RepairEntries(int tableId, List<Integer> indexIds) implements Work {}

  /** Only a metadata leader of release 0.5.0 sends it, and it is refused. */
  @Tag(22)
  @Since(4)
  record RepairRows(RewriteDefinition rewrite, List<Integer> partitionIds) implements Work {}
}
