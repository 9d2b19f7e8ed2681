package io.kindb.bench.giant;

import static org.assertj.core.api.Assertions.assertThat;

import io.kindb.bench.load.WorkspaceGenerator;
import io.kindb.bench.model.Model;
import io.kindb.bench.model.RowStore;
import io.kindb.bench.model.ViolationLog;
import io.kindb.bench.schema.Dataset;
import io.kindb.bench.schema.Layout;
import io.kindb.bench.schema.Share;
import io.kindb.bench.schema.Table;
import io.kindb.bench.schema.WorkspaceKey;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;

class InterleavedIdsTest {
  @Test
  void idsSpreadOverTheWorkspacesAndCollideWithNoRow() {
    var dataset = new Dataset(Layout.SCATTERED, false, 2_000, 1);
    var keys = new HashSet<Map.Entry<Table, Long>>();
    var workspaces = new ArrayList<RowStore>();
    for (int index = 0; index < dataset.workspaceCount(); index++) {
      workspaces.add(WorkspaceGenerator.generateWorkspace(dataset, index));
      addKeys(keys, new WorkspaceKey(index, 1), workspaces.getLast());
    }
    var model = new Model(Share.ALL, workspaces, new ViolationLog());
    RowStore rows = WorkspaceGenerator.generateTree(dataset, 3_000);

    var key = new WorkspaceKey(WorkspaceKey.GIANT_INDEX, 1, InterleavedIds.chooseIds(model, rows));

    addKeys(keys, key, rows);
    assertThat(key.explicitIds().size()).isGreaterThan(2_990);
    assertThat(key.explicitIds().values().longStream().map(id -> (int) id).distinct().count())
        .isGreaterThan(1_500);
  }

  private static void addKeys(Set<Map.Entry<Table, Long>> keys, WorkspaceKey key, RowStore rows) {
    for (int index = 0; index < rows.getRowCount(); index++) {
      assertThat(keys.add(Map.entry(rows.getTable(index), key.toDatabaseId(rows.getId(index)))))
          .isTrue();
    }
  }
}
