package io.kindb.bench.mix;

import io.kindb.bench.load.WorkspaceGenerator;
import io.kindb.bench.model.Operation;
import io.kindb.bench.model.RowStore;
import io.kindb.bench.model.WorkspaceModel;
import io.kindb.bench.schema.Dataset;
import io.kindb.bench.schema.Row;
import io.kindb.bench.schema.Table;
import java.util.Collections;
import java.util.List;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Chooses inserts in the proportions in which the deletes of the mix remove rows. */
final class InsertPlanner {
  private static final Table[] TABLES_BY_WEIGHT =
      Stream.of(Table.values())
          .flatMap(table -> Collections.nCopies(getWeight(table), table).stream())
          .toArray(Table[]::new);

  private final Dataset dataset;
  private final RandomGenerator random;

  InsertPlanner(Dataset dataset, RandomGenerator random) {
    this.dataset = dataset;
    this.random = random;
  }

  /**
   * Returns the relative frequency of inserts, calibrated so that the mean workspace size stays
   * near 75 rows. A workspace is inserted whenever one was deleted.
   */
  private static int getWeight(Table table) {
    return switch (table) {
      case WORKSPACES -> 0;
      case USERS -> 8;
      case PROJECTS -> 3;
      case TASKS -> 62;
      case COMMENTS -> 380;
      case ATTACHMENTS -> 127;
      case INVOICES, HOLDS -> 4;
    };
  }

  static Operation planWorkspace(WorkspaceModel workspace) {
    return new Operation.Insert(
        new Row(Table.WORKSPACES, workspace.allocateId(), Row.NONE, Row.NONE, 0));
  }

  /** Plans a row for a workspace that exists. At most one row per table restricts a workspace. */
  @Nullable Operation planChild(WorkspaceModel workspace) {
    Table table = TABLES_BY_WEIGHT[random.nextInt(TABLES_BY_WEIGHT.length)];
    RowStore rows = workspace.getRows();
    if ((table == Table.HOLDS && !dataset.probe())
        || (table.restrictsParent() && rows.chooseRow(table, random) != null)) {
      return null;
    }
    Row parent = rows.chooseRow(table.getParent(), random);
    while (parent == null) {
      // A new workspace gets its first project and its first task instead.
      table = table.getParent();
      parent = rows.chooseRow(table.getParent(), random);
    }
    int referenceId = chooseReferenceId(rows, table, parent);
    return new Operation.Insert(
        new Row(table, workspace.allocateId(), parent.id(), referenceId, 0));
  }

  private int chooseReferenceId(RowStore rows, Table table, Row parent) {
    if (!dataset.hasReference(table)) {
      return Row.NONE;
    }
    if (!table.hasBlockingReference()) {
      Row user = rows.chooseRow(Table.USERS, random);
      return user == null ? Row.NONE : user.id();
    }
    boolean linked = random.nextDouble() < WorkspaceGenerator.LINKED_ATTACHMENT_FRACTION;
    List<Row> comments = linked ? rows.listChildren(Table.COMMENTS, parent.id(), 1) : List.of();
    return comments.isEmpty() ? Row.NONE : comments.getFirst().id();
  }
}
