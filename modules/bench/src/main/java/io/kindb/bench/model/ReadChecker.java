package io.kindb.bench.model;

import io.kindb.bench.schema.Row;
import io.kindb.bench.schema.TableStatements;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Decides whether a query's result is possible, given the writes that overlapped it. */
final class ReadChecker {
  private ReadChecker() {}

  /** Returns a description of the first error in {@code actualRows}, or null if there is none. */
  static @Nullable String findError(Request request, Operation.Read read, List<Row> actualRows) {
    List<Row> initialRows =
        switch (read) {
          case Operation.ReadByKey(Row row) -> List.of(row);
          case Operation.ListSiblings(_, List<Row> newestRows) -> newestRows;
        };
    if (!request.hasConcurrentWrites()) {
      int expectedCount = Math.min(initialRows.size(), TableStatements.LIST_LIMIT);
      return actualRows.equals(initialRows.subList(0, expectedCount)) ? null : "unexpected result";
    }
    if (!satisfiesQuery(read, actualRows)) {
      return "the result violates the query's condition, order or limit";
    }
    for (Row row : actualRows) {
      if (request.followsDeleteOf(row.id())) {
        return "returned " + row + " after its delete was acknowledged";
      }
      if (!isBeyondCapture(row, initialRows) && !isPossibleVersion(request, row, initialRows)) {
        return "returned " + row + ", which is not a current version";
      }
    }
    return findOmission(request, read, initialRows, actualRows);
  }

  private static boolean satisfiesQuery(Operation.Read read, List<Row> actualRows) {
    int previousId = Integer.MAX_VALUE;
    for (Row row : actualRows) {
      boolean matches =
          switch (read) {
            case Operation.ReadByKey(Row target) -> row.id() == target.id();
            case Operation.ListSiblings(Row sibling, _) -> row.parentId() == sibling.parentId();
          };
      if (!matches || row.id() >= previousId) {
        return false;
      }
      previousId = row.id();
    }
    return actualRows.size() <= TableStatements.LIST_LIMIT;
  }

  private static boolean isBeyondCapture(Row row, List<Row> initialRows) {
    return initialRows.size() == Operation.ListSiblings.CAPTURE_LIMIT
        && row.id() < initialRows.getLast().id();
  }

  private static boolean isPossibleVersion(Request request, Row actual, List<Row> initialRows) {
    for (Row initial : initialRows) {
      if (matchesVersion(request, actual, initial)) {
        return true;
      }
    }
    return request.overlapsWrite(
        write ->
            !(write instanceof Operation.Delete) && matchesVersion(request, actual, write.row()));
  }

  /** Compares two versions of a row, allowing for a concurrent SET NULL. */
  private static boolean matchesVersion(Request request, Row actual, Row version) {
    return actual.equals(version)
        || (actual.equals(version.clearReference())
            && !version.table().hasBlockingReference()
            && request.overlapsDeleteOf(version.referenceId()));
  }

  private static @Nullable String findOmission(
      Request request, Operation.Read read, List<Row> initialRows, List<Row> actualRows) {
    int lowestCoveredId =
        actualRows.size() == TableStatements.LIST_LIMIT ? actualRows.getLast().id() : Row.NONE;
    for (Row row : initialRows) {
      boolean omitted =
          row.id() > lowestCoveredId
              && actualRows.stream().noneMatch(other -> other.id() == row.id());
      if (omitted && !request.mayLoseRow(row.id()) && !mayLeaveList(request, read, row)) {
        return "omitted " + row;
      }
    }
    return null;
  }

  private static boolean mayLeaveList(Request request, Operation.Read read, Row row) {
    return read instanceof Operation.ListSiblings
        && request.overlapsWrite(
            write ->
                write instanceof Operation.Update update
                    && update.row().id() == row.id()
                    && update.changesParent());
  }
}
