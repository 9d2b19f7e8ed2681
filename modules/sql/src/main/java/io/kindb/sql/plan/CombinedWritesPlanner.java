package io.kindb.sql.plan;

import io.kindb.catalog.Schema;
import io.kindb.catalog.SqlException;
import io.kindb.catalog.TableSchema;
import io.kindb.sql.bind.WithItem;
import io.kindb.sql.execution.CombinedWrites;
import io.kindb.sql.execution.Delete;
import io.kindb.sql.execution.Insert;
import io.kindb.sql.execution.Materialize;
import io.kindb.sql.execution.Modifications;
import io.kindb.sql.execution.Operator;
import io.kindb.sql.execution.Update;
import io.kindb.sql.execution.Upsert;
import io.kindb.sql.optimize.Optimizer;
import io.kindb.transaction.TableAccess;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Plans the order of a statement's writes, and refuses those whose interactions are not
 * implemented.
 */
final class CombinedWritesPlanner {
  private CombinedWritesPlanner() {}

  /** Returns {@code main} itself if none of {@code items} writes. */
  static Operator addWriteItems(Operator main, List<WithItem> items, Optimizer optimizer) {
    var referencedItems = new ArrayList<Materialize>(0);
    var otherItems = new ArrayList<Operator>(0);
    for (WithItem item : items) {
      if (item.isWrite()) {
        var rows = (Materialize) optimizer.createOperator(item.getSharedRows());
        if (item.isReferenced()) {
          referencedItems.add(rows);
        } else {
          otherItems.addFirst(rows.input()); // PostgreSQL finishes them in this order.
        }
      }
    }
    if (referencedItems.isEmpty() && otherItems.isEmpty()) {
      return main;
    }
    var writes = new CombinedWrites(referencedItems, main, otherItems);
    checkUpserts(writes);
    checkActions(writes.listParts());
    return writes;
  }

  /** ON CONFLICT may need a new snapshot after a wait, while UPDATE and DELETE must keep theirs. */
  private static void checkUpserts(CombinedWrites writes) {
    long upsertCount = writes.listParts().stream().filter(Upsert.class::isInstance).count();
    if (upsertCount > (writes.updatesOrDeletes() ? 0 : 1)) {
      throw SqlException.createUnsupported(
          "ON CONFLICT in one statement with an UPDATE, a DELETE or another ON CONFLICT");
    }
  }

  private static void checkActions(List<Operator> parts) {
    for (int index = 0; index < parts.size(); index++) {
      Set<Integer> childIds = listChangedChildIds(parts.get(index));
      for (int otherIndex = 0; otherIndex < parts.size() && !childIds.isEmpty(); otherIndex++) {
        Operator other = parts.get(otherIndex);
        TableSchema target = findTarget(other);
        if (otherIndex != index
            && target != null
            && !(parts.get(index) instanceof Delete && other instanceof Delete)
            && (childIds.contains(target.getId())
                || !Collections.disjoint(childIds, listChangedChildIds(other)))) {
          throw SqlException.createUnsupported(
                  "a referential action on a table that another part of the statement writes")
              .withField(SqlException.Field.HINT, "Use separate statements in one transaction.");
        }
      }
    }
  }

  /** Returns what {@code writes}, which names {@code tables} of {@code schema}, may access. */
  static TableAccess describeAccess(
      CombinedWrites writes, List<TableSchema> tables, Schema schema) {
    Stream<TableSchema> children =
        writes.listParts().stream()
            .flatMap(part -> listChangedChildIds(part).stream())
            .map(schema::getTable);
    return new TableAccess(
        Stream.concat(tables.stream(), children).toList(),
        new TableAccess.Modification(TableAccess.Kind.COMBINED, tables.getFirst(), _ -> false));
  }

  private static Set<Integer> listChangedChildIds(Operator part) {
    return new TableAccess(List.of(), Modifications.findModification(part)).listReachableTableIds();
  }

  private static @Nullable TableSchema findTarget(Operator part) {
    return switch (part) {
      case Insert insert -> insert.constraints().table();
      case Upsert upsert -> upsert.constraints().table();
      case Update update -> update.constraints().table();
      case Delete delete -> delete.table();
      default -> null;
    };
  }
}
