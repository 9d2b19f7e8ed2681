package io.kindb.bench.history.client;

import io.kindb.bench.history.model.DeleteAction;
import io.kindb.bench.history.model.Family;
import io.kindb.bench.history.model.FamilyRequest;
import io.kindb.bench.history.model.FamilyRequest.Block;
import io.kindb.bench.history.model.FamilyRequest.ChangeKey;
import io.kindb.bench.history.model.FamilyRequest.Delete;
import io.kindb.bench.history.model.FamilyRequest.Insert;
import io.kindb.bench.history.model.FamilyRequest.ListTasks;
import io.kindb.bench.history.model.FamilyRequest.Read;
import io.kindb.bench.history.model.FamilyRequest.Reparent;
import io.kindb.bench.history.model.FamilyRequest.Transfer;
import io.kindb.bench.history.model.KeyLayout;
import io.kindb.bench.history.model.RowGroup;
import java.util.ArrayList;
import java.util.List;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;

/** Chooses the requests of one family. */
final class FamilyPlanner {
  /**
   * @param setup requests that run in order
   * @param racingRequests requests that start together with {@code delete}
   * @param lateRequests requests that start when {@code delete} has returned
   * @param reinserts inserts of the deleted key and of descendants, in order, beside {@code
   *     lateRequests}
   */
  record Plan(
      List<FamilyRequest> setup,
      FamilyRequest delete,
      List<FamilyRequest> racingRequests,
      List<FamilyRequest> lateRequests,
      List<Insert> reinserts) {}

  private static final int RACING_REQUEST_COUNT = 5;
  private static final int LATE_REQUEST_COUNT = 2;
  private static final List<RowGroup> CASCADE_PATH =
      List.of(RowGroup.WORKSPACE, RowGroup.PROJECT_0, RowGroup.TASK_0, RowGroup.COMMENT_0);

  private final RandomGenerator random;
  private final boolean isWide;
  private final KeyLayout layout;
  private final List<RowGroup> insertedChildren = new ArrayList<>();
  private final List<RowGroup> remainingChildren = new ArrayList<>();

  /** Amounts are distinct powers of two, so a balance identifies the transfers that committed. */
  private long transferAmount = 1;

  FamilyPlanner(Family family, RandomGenerator random) {
    this.random = random;
    isWide = family.width() > 1;
    layout = family.layout();
  }

  Plan createPlan() {
    var setup = new ArrayList<FamilyRequest>();
    for (RowGroup group : listGroups()) {
      if (!group.isBelowProject()) {
        setup.add(createInsertUnderFirstParent(group));
      } else if (random.nextDouble() < getSetupProbability(group)) {
        insertedChildren.add(group);
        setup.add(new Insert(group, chooseParent(group, 0.75)));
      } else {
        remainingChildren.add(group);
      }
    }
    // A server that caches this list has to update it during the race.
    setup.add(new ListTasks(RowGroup.PROJECT_0));
    List<RowGroup> deletedPath = CASCADE_PATH.subList(chooseDepth(), CASCADE_PATH.size());
    return new Plan(
        setup,
        chooseCommitMode(new Delete(deletedPath.getFirst())),
        chooseRequests(RACING_REQUEST_COUNT),
        chooseRequests(LATE_REQUEST_COUNT),
        random.nextInt(4) == 0
            ? deletedPath.stream().map(FamilyPlanner::createInsertUnderFirstParent).toList()
            : List.of());
  }

  private static Insert createInsertUnderFirstParent(RowGroup group) {
    return new Insert(group, group.getParents().isEmpty() ? null : group.getParents().getFirst());
  }

  /** A wide family has no group that can restrict its delete. */
  private List<RowGroup> listGroups() {
    return Stream.of(RowGroup.values())
        .filter(
            group ->
                !isWide
                    || group.getTable().getAction(DeleteAction.RESTRICT) != DeleteAction.RESTRICT
                    || !group.isBelowProject())
        .toList();
  }

  private static double getSetupProbability(RowGroup group) {
    if (group == RowGroup.TASK_0 || group == RowGroup.TASK_1) {
      return 1;
    }
    return group.getTable().isAlwaysRestricting() ? 0.1 : 0.6;
  }

  private List<FamilyRequest> chooseRequests(int count) {
    return Stream.generate(this::chooseRequest).limit(count).toList();
  }

  private FamilyRequest chooseRequest() {
    int percentile = random.nextInt(100);
    RowGroup child = insertedChildren.get(random.nextInt(insertedChildren.size()));
    if (percentile < 35 && !remainingChildren.isEmpty()) {
      RowGroup group = remainingChildren.remove(random.nextInt(remainingChildren.size()));
      insertedChildren.add(group);
      return chooseCommitMode(new Insert(group, chooseParent(group, 0.8)));
    }
    if (percentile < 60) {
      return chooseCommitMode(new Reparent(child, chooseParent(child, 0.4)));
    }
    if (percentile < 70) {
      RowGroup group = isWide ? RowGroup.PROJECT_0 : child;
      return chooseCommitMode(new Delete(random.nextInt(3) == 0 ? RowGroup.PROJECT_1 : group));
    }
    if (percentile < 78 && layout == KeyLayout.UNIQUE) {
      return chooseCommitMode(new ChangeKey(CASCADE_PATH.get(chooseDepth())));
    }
    if (percentile < 84) {
      return createTransfer();
    }
    return percentile < 92
        ? new ListTasks(chooseParent(RowGroup.TASK_0, 0.7))
        : new Read(random.nextBoolean());
  }

  /**
   * Returns the index in {@link #CASCADE_PATH} of a group that has one row and can have children.
   */
  private int chooseDepth() {
    return random.nextInt(isWide ? 2 : 3);
  }

  /** Returns {@code write} as an autocommit statement or in a transaction block. */
  private FamilyRequest chooseCommitMode(FamilyRequest write) {
    return random.nextInt(5) == 0
        ? new Block(write, createTransfer(), random.nextBoolean())
        : write;
  }

  private Transfer createTransfer() {
    transferAmount *= 2;
    return new Transfer(transferAmount);
  }

  private RowGroup chooseParent(RowGroup group, double firstProbability) {
    return group.getParents().get(random.nextDouble() < firstProbability ? 0 : 1);
  }
}
