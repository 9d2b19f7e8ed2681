package io.kindb.bench.load;

import io.kindb.bench.model.RowStore;
import io.kindb.bench.schema.Dataset;
import io.kindb.bench.schema.Row;
import io.kindb.bench.schema.Table;
import io.kindb.bench.schema.WorkspaceKey;
import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.SplittableRandom;
import java.util.function.IntSupplier;
import java.util.random.RandomGenerator;

/**
 * Generates the initial rows of a workspace from the data set's seed and the workspace's index.
 *
 * <p>The proportions between tables are those that the traffic mix keeps steady.
 */
public final class WorkspaceGenerator {
  /** The local id of a generated workspace row. */
  public static final int ROOT_ID = 1;

  private static final double PARETO_SHAPE = 1.2;
  private static final int MAX_ROW_COUNT = 500_000;

  /** The Pareto scale at which sizes capped at {@link #MAX_ROW_COUNT} have a mean of 75. */
  private static final double PARETO_SCALE = 13.93;

  private static final double USER_FRACTION = 0.07;
  private static final double TASK_FRACTION = 0.16;
  private static final int TASKS_PER_PROJECT = 7;
  private static final double COMMENT_FRACTION_OF_LEAVES = 0.75;

  /** In the probe variant, the fraction of attachments that reference a comment of their task. */
  public static final double LINKED_ATTACHMENT_FRACTION = 0.25;

  private final Dataset dataset;
  private final RandomGenerator random;
  private final RowStore rows = new RowStore();

  private WorkspaceGenerator(Dataset dataset, int workspaceIndex) {
    this.dataset = dataset;
    this.random = new SplittableRandom(HashCommon.murmurHash3(dataset.seed()) + workspaceIndex);
    addRow(Table.WORKSPACES, Row.NONE, Row.NONE);
  }

  /** Generates a workspace of Pareto-distributed size. Half of them have an invoice. */
  public static RowStore generateWorkspace(Dataset dataset, int workspaceIndex) {
    var generator = new WorkspaceGenerator(dataset, workspaceIndex);
    double size = PARETO_SCALE / Math.pow(1 - generator.random.nextDouble(), 1 / PARETO_SHAPE);
    if (generator.random.nextBoolean()) {
      generator.addRow(Table.INVOICES, ROOT_ID, Row.NONE);
    }
    boolean held = generator.random.nextBoolean() && dataset.probe();
    generator.addTree((int) Math.round(Math.min(size, MAX_ROW_COUNT)), held);
    return generator.rows;
  }

  /** Generates a workspace of the usual shape that nothing restricts. */
  public static RowStore generateTree(Dataset dataset, int descendantCount) {
    var generator = new WorkspaceGenerator(dataset, WorkspaceKey.GIANT_INDEX);
    generator.addTree(descendantCount + 1, false);
    return generator.rows;
  }

  /** Generates a workspace with one project, one task, and {@code childCount} attachments. */
  public static RowStore generateDirectChildren(Dataset dataset, int childCount) {
    var generator = new WorkspaceGenerator(dataset, WorkspaceKey.GIANT_INDEX);
    int projectId = generator.addRow(Table.PROJECTS, ROOT_ID, Row.NONE);
    int taskId = generator.addRow(Table.TASKS, projectId, Row.NONE);
    generator.addRows(childCount, () -> generator.addRow(Table.ATTACHMENTS, taskId, Row.NONE));
    return generator.rows;
  }

  private void addTree(int rowCount, boolean held) {
    int taskCount = scaleCount(rowCount, TASK_FRACTION);
    IntList userIds =
        addRows(scaleCount(rowCount, USER_FRACTION), () -> addRow(Table.USERS, ROOT_ID, Row.NONE));
    IntList projectIds =
        addRows(
            scaleCount(taskCount, 1.0 / TASKS_PER_PROJECT),
            () -> addRow(Table.PROJECTS, ROOT_ID, Row.NONE));
    IntList taskIds =
        addRows(taskCount, () -> addRow(Table.TASKS, chooseId(projectIds), chooseId(userIds)));
    if (held) {
      addRow(Table.HOLDS, chooseId(taskIds), Row.NONE);
    }
    var lastCommentIds = new int[taskCount];
    while (rows.getRowCount() < rowCount) {
      int taskIndex = random.nextInt(taskCount);
      int taskId = taskIds.getInt(taskIndex);
      if (random.nextDouble() < COMMENT_FRACTION_OF_LEAVES) {
        lastCommentIds[taskIndex] = addRow(Table.COMMENTS, taskId, chooseId(userIds));
      } else {
        boolean linked = random.nextDouble() < LINKED_ATTACHMENT_FRACTION && dataset.probe();
        addRow(Table.ATTACHMENTS, taskId, linked ? lastCommentIds[taskIndex] : Row.NONE);
      }
    }
  }

  private static int scaleCount(int count, double fraction) {
    return Math.max(1, (int) Math.round(count * fraction));
  }

  private IntList addRows(int count, IntSupplier rowAdder) {
    var ids = new IntArrayList(count);
    while (ids.size() < count) {
      ids.add(rowAdder.getAsInt());
    }
    return ids;
  }

  private int chooseId(IntList ids) {
    return ids.getInt(random.nextInt(ids.size()));
  }

  private int addRow(Table table, int parentId, int referenceId) {
    int id = ROOT_ID + rows.getRowCount();
    rows.appendRow(new Row(table, id, parentId, referenceId, 0));
    return id;
  }
}
