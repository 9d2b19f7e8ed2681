package io.kindb.bench.model;

import io.kindb.bench.schema.Row;
import org.jspecify.annotations.Nullable;

/** Decides whether a write's outcome is possible, given the writes that overlapped it. */
final class WriteChecker {
  private WriteChecker() {}

  /** Returns a description of what is wrong with {@code outcome}, or null if it is possible. */
  static @Nullable String findError(Request request, Operation.Write write, WriteOutcome outcome) {
    return switch (outcome) {
      case APPLIED, CASCADE_PENDING ->
          usesDeletedRow(request, write)
              ? "succeeded after the delete of a row that it depends on was acknowledged"
              : null;
      case ROW_MISSING -> request.mayLoseRow(write.row().id()) ? null : "matched no row";
      case FOREIGN_KEY_VIOLATION ->
          mayViolateForeignKey(request, write) ? null : "was refused with SQLSTATE 23503";
      case UNKNOWN_AND_ROW_MISSING ->
          request.mayLoseRow(write.row().id()) || mayViolateForeignKey(request, write)
              ? null
              : "failed, and its row does not exist";
    };
  }

  /** A deleted row accepts no new reference (I7), and no row moves out from under it (I10). */
  private static boolean usesDeletedRow(Request request, Operation.Write write) {
    boolean parentDeleted = request.followsDeleteOf(write.row().parentId());
    boolean referenceDeleted = request.followsDeleteOf(write.row().referenceId());
    return switch (write) {
      case Operation.Insert _ -> parentDeleted || referenceDeleted;
      case Operation.Update update when update.changesParent() ->
          parentDeleted || request.followsDeleteOf(update.previousRow().parentId());
      case Operation.Update update -> update.changesReference() && referenceDeleted;
      case Operation.Delete _ -> false;
    };
  }

  private static boolean mayViolateForeignKey(Request request, Operation.Write write) {
    return switch (write) {
      case Operation.Insert(Row row) ->
          request.mayLoseRow(row.parentId()) || request.overlapsDeleteOf(row.referenceId());
      case Operation.Update update ->
          (update.changesParent() && request.overlapsDeleteOf(update.row().parentId()))
              || (update.changesReference()
                  && request.overlapsDeleteOf(update.row().referenceId()));
      case Operation.Delete(Row row, boolean blocked) ->
          blocked || request.overlapsWrite(other -> mayAddBlocker(other, row));
    };
  }

  private static boolean mayAddBlocker(Operation other, Row deletedRow) {
    return switch (other) {
      case Operation.Insert(Row row) when row.table().restrictsParent() ->
          deletedRow.table().hasChildren();
      case Operation.Insert(Row row) ->
          row.table().hasBlockingReference() && row.referenceId() == deletedRow.id();
      case Operation.Update update ->
          update.changesParent() && update.row().parentId() == deletedRow.id();
      case Operation.Read _, Operation.Delete _ -> false;
    };
  }
}
