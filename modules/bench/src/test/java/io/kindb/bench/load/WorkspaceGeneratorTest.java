package io.kindb.bench.load;

import static org.assertj.core.api.Assertions.assertThat;

import io.kindb.bench.model.RowStore;
import io.kindb.bench.model.Subtree;
import io.kindb.bench.schema.Dataset;
import io.kindb.bench.schema.Layout;
import io.kindb.bench.schema.Row;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class WorkspaceGeneratorTest {
  private static final Dataset DATASET = new Dataset(Layout.SCATTERED, true, 20_000, 1);

  @Test
  void rowsDependOnTheSeedAndIndexOnly() {
    var otherSeed = new Dataset(Layout.SCATTERED, true, 20_000, 2);

    assertThat(listRows(DATASET, 7))
        .isEqualTo(listRows(DATASET, 7))
        .isNotEqualTo(listRows(DATASET, 8))
        .isNotEqualTo(listRows(otherSeed, 7));
  }

  @Test
  void sizesFollowTheParetoDistribution() {
    int[] sizes =
        IntStream.range(0, DATASET.workspaceCount())
            .map(index -> WorkspaceGenerator.generateWorkspace(DATASET, index).getRowCount())
            .sorted()
            .toArray();

    // The quantile q is 13.93 / (1 - q)^(1 / 1.2).
    assertThat(sizes[sizes.length / 2]).isBetween(24, 26);
    assertThat(sizes[sizes.length * 99 / 100]).isBetween(550, 750);
  }

  @Test
  void giantTreeHasExactlyItsDescendantsAndNoBlocker() {
    RowStore rows = WorkspaceGenerator.generateTree(DATASET, 50_000);

    Subtree subtree = Subtree.computeFor(rows, rows.getRow(0));

    assertThat(subtree.ids().size()).isEqualTo(50_001);
    assertThat(subtree.blockers()).isEmpty();
  }

  private static List<Row> listRows(Dataset dataset, int workspaceIndex) {
    RowStore rows = WorkspaceGenerator.generateWorkspace(dataset, workspaceIndex);
    return IntStream.range(0, rows.getRowCount()).mapToObj(rows::getRow).toList();
  }
}
