package io.kindb.bench.giant;

import io.kindb.bench.load.WorkspaceGenerator;
import io.kindb.bench.model.Model;
import io.kindb.bench.model.RowStore;
import io.kindb.bench.model.WorkspaceModel;
import io.kindb.bench.schema.Table;
import io.kindb.bench.schema.WorkspaceKey;
import it.unimi.dsi.fastutil.ints.Int2LongMap;
import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntLists;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;

/**
 * Chooses ids for a giant workspace that lie among those of the data set, as the rows of a tenant
 * that has grown over years do. A row takes the id that a row of the model has in <em>another</em>
 * table. A model allocates only higher local ids, so the mix cannot insert or read that key.
 */
final class InterleavedIds {
  /** The two tables of a pair have ids in the same range. */
  private static final Map<Table, Table> SOURCE_TABLES =
      Map.of(
          Table.USERS, Table.TASKS,
          Table.PROJECTS, Table.TASKS,
          Table.TASKS, Table.USERS,
          Table.COMMENTS, Table.ATTACHMENTS,
          Table.ATTACHMENTS, Table.COMMENTS);

  /** The rows of one table, in random order, of which the first ones have their ids. */
  private static final class Assignment {
    final Table sourceTable;
    final IntArrayList localIds = new IntArrayList();
    int assignedCount;

    Assignment(RowStore rows, Table table, Table sourceTable) {
      this.sourceTable = sourceTable;
      IntStream.range(0, rows.getRowCount())
          .filter(index -> rows.getTable(index) == table)
          .forEach(index -> localIds.add(rows.getId(index)));
      IntLists.shuffle(localIds, new Random(table.name().hashCode()));
    }
  }

  private InterleavedIds() {}

  /** Maps local ids to database ids. If the data set is too small, some rows get none. */
  static Int2LongMap chooseIds(Model model, RowStore rows) {
    List<Assignment> assignments =
        SOURCE_TABLES.entrySet().stream()
            .map(tables -> new Assignment(rows, tables.getKey(), tables.getValue()))
            .toList();
    var ids = new Int2LongOpenHashMap(rows.getRowCount());
    List<WorkspaceModel> workspaces = model.listWorkspaces();
    for (int offset = 0; offset < workspaces.size(); offset++) {
      var sourceKey =
          new WorkspaceKey(workspaces.get(offset).getIndex(), WorkspaceGenerator.ROOT_ID);
      RowStore sourceRows = workspaces.get(offset).getRows();
      for (Assignment assignment : assignments) {
        long quota = assignment.localIds.size() * (offset + 1L) / workspaces.size();
        for (int index = 0;
            index < sourceRows.getRowCount() && assignment.assignedCount < quota;
            index++) {
          if (sourceRows.getTable(index) == assignment.sourceTable) {
            ids.put(
                assignment.localIds.getInt(assignment.assignedCount++),
                sourceKey.toDatabaseId(sourceRows.getId(index)));
          }
        }
      }
    }
    return ids;
  }
}
