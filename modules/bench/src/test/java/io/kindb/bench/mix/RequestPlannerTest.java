package io.kindb.bench.mix;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import io.kindb.bench.load.WorkspaceGenerator;
import io.kindb.bench.model.Model;
import io.kindb.bench.model.Operation;
import io.kindb.bench.model.Request;
import io.kindb.bench.model.RowStore;
import io.kindb.bench.model.ViolationLog;
import io.kindb.bench.model.WriteOutcome;
import io.kindb.bench.schema.Dataset;
import io.kindb.bench.schema.Layout;
import io.kindb.bench.schema.Share;
import java.util.List;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Runs the planner against the model alone, with the outcomes of a correct database. */
class RequestPlannerTest {
  private static final int WORKSPACE_COUNT = 500;
  private static final int REQUEST_COUNT = 4_000_000;

  private final ViolationLog violations = new ViolationLog();
  private final RandomGenerator random = new SplittableRandom(1);

  /** Three inserts are sent per delete, so three rows per delete is a steady size. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void deletesSettleAtThreeRowsEach(boolean probe) {
    var dataset = new Dataset(Layout.SCATTERED, probe, WORKSPACE_COUNT, 1);
    Model model = createModel(dataset);
    runWrites(dataset, model);

    assertThat(runWrites(dataset, model)).isCloseTo(3, withinPercentage(3));
    assertThat(violations.getDescriptions()).isEmpty();
  }

  @Test
  void meanWorkspaceSizeStaysNearThatOfTheLoad() {
    var dataset = new Dataset(Layout.SCATTERED, false, WORKSPACE_COUNT, 1);
    Model model = createModel(dataset);

    runWrites(dataset, model);

    assertThat(model.countRows() / WORKSPACE_COUNT)
        .isCloseTo(Dataset.MEAN_WORKSPACE_ROW_COUNT, withinPercentage(20));
  }

  @Test
  void sharesDivideTheTraffic() {
    var dataset = new Dataset(Layout.SCATTERED, false, WORKSPACE_COUNT, 1);
    double first = new WorkspaceDistribution(dataset, new Share(0, 2)).getTrafficFraction();
    double second = new WorkspaceDistribution(dataset, new Share(1, 2)).getTrafficFraction();

    assertThat(first).isGreaterThan(second);
    assertThat(first + second).isCloseTo(1, withinPercentage(1e-6));
  }

  private Model createModel(Dataset dataset) {
    List<RowStore> rows =
        IntStream.range(0, WORKSPACE_COUNT)
            .mapToObj(index -> WorkspaceGenerator.generateWorkspace(dataset, index))
            .toList();
    return new Model(Share.ALL, rows, violations);
  }

  /** Applies the requests that add, move or remove rows, and returns the rows per delete. */
  private double runWrites(Dataset dataset, Model model) {
    var planner =
        new RequestPlanner(dataset, model, new WorkspaceDistribution(dataset, Share.ALL), random);
    long deleteCount = 0;
    long deletedRowCount = 0;
    for (int count = 0; count < REQUEST_COUNT; count++) {
      RequestType type = RequestType.chooseType(random);
      if (type == RequestType.INSERT || type == RequestType.MOVE_TASK || type.isDelete()) {
        deleteCount += type.isDelete() ? 1 : 0;
        deletedRowCount += finishWrite(planner.beginRequest(type));
      }
    }
    return (double) deletedRowCount / deleteCount;
  }

  private static int finishWrite(Request request) {
    var write = (Operation.Write) request.getOperation();
    boolean refused = write instanceof Operation.Delete delete && delete.blocked();
    return request
        .getWorkspace()
        .finishWrite(
            request, write, refused ? WriteOutcome.FOREIGN_KEY_VIOLATION : WriteOutcome.APPLIED);
  }
}
