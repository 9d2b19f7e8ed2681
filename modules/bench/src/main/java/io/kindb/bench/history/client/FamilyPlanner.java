package io.kindb.bench.history.client;

import io.kindb.bench.history.model.DeleteAction;
import io.kindb.bench.history.model.Family;
import io.kindb.bench.history.model.FamilyRequest;
import io.kindb.bench.history.model.FamilyRequest.Delete;
import io.kindb.bench.history.model.FamilyRequest.Insert;
import io.kindb.bench.history.model.FamilyRequest.Read;
import io.kindb.bench.history.model.FamilyRequest.Reparent;
import io.kindb.bench.history.model.FamilyRequest.Transfer;
import io.kindb.bench.history.model.RowGroup;
import java.util.ArrayList;
import java.util.List;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;

/** Chooses the requests of one family. Each group is inserted by at most one request. */
final class FamilyPlanner {
  /**
   * @param setup inserts that run in order
   * @param racingRequests requests that start together with {@code delete}
   * @param lateRequests requests that start when {@code delete} has returned
   */
  record Plan(
      List<Insert> setup,
      Delete delete,
      List<FamilyRequest> racingRequests,
      List<FamilyRequest> lateRequests) {}

  private static final int RACING_REQUEST_COUNT = 5;
  private static final int LATE_REQUEST_COUNT = 2;

  private final RandomGenerator random;
  private final boolean isWide;
  private final List<RowGroup> insertedChildren = new ArrayList<>();
  private final List<RowGroup> remainingChildren = new ArrayList<>();

  /** Amounts are distinct powers of two, so a balance identifies the transfers that committed. */
  private long transferAmount = 1;

  FamilyPlanner(Family family, RandomGenerator random) {
    this.random = random;
    isWide = family.width() > 1;
  }

  Plan createPlan() {
    var setup = new ArrayList<Insert>();
    for (RowGroup group : listGroups()) {
      if (group.getParents().isEmpty()) {
        setup.add(new Insert(group, null));
      } else if (random.nextDouble() < getSetupProbability(group)) {
        insertedChildren.add(group);
        setup.add(new Insert(group, chooseParent(group, 0.75)));
      } else {
        remainingChildren.add(group);
      }
    }
    var delete = new Delete(isWide || random.nextInt(4) > 0 ? RowGroup.PROJECT_0 : RowGroup.TASK_0);
    return new Plan(
        setup, delete, chooseRequests(RACING_REQUEST_COUNT), chooseRequests(LATE_REQUEST_COUNT));
  }

  /** A wide family has no group that can restrict its delete. */
  private List<RowGroup> listGroups() {
    return Stream.of(RowGroup.values())
        .filter(
            group ->
                !isWide
                    || group.getTable().getAction(DeleteAction.RESTRICT) != DeleteAction.RESTRICT
                    || group.getParents().isEmpty())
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
      return new Insert(group, chooseParent(group, 0.8));
    }
    if (percentile < 60) {
      return new Reparent(child, chooseParent(child, 0.4));
    }
    if (percentile < 70 && !isWide) {
      return new Delete(random.nextInt(3) == 0 ? RowGroup.PROJECT_1 : child);
    }
    if (percentile < 90) {
      transferAmount *= 2;
      return new Transfer(transferAmount);
    }
    return new Read(random.nextBoolean());
  }

  private RowGroup chooseParent(RowGroup group, double firstProbability) {
    return group.getParents().get(random.nextDouble() < firstProbability ? 0 : 1);
  }
}
