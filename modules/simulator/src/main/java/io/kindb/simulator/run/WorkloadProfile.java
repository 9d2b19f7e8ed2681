package io.kindb.simulator.run;

import io.kindb.simulator.model.Action;
import java.util.List;
import java.util.random.RandomGenerator;

/**
 * The parameters of the generated schema and its clients. Half of the seeds draw a broad profile.
 * The others draw a contended profile, in which races of three or four statements are frequent.
 *
 * @param actions the delete actions to draw from, repeated by weight
 * @param spaceCount the number of independent row spaces in use at a time
 * @param maxStatementPauseMillis the longest pause between the statements of a transaction block
 * @param referencePercent the share of non-NULL values in constrained columns
 * @param maxDrawCount how often a write is drawn, until {@link RowHints} expects it to apply
 * @param variantPercent how often ON CONFLICT, a delete of two rows, a new primary key or a
 *     savepoint is used where it fits
 */
record WorkloadProfile(
    int tableCount,
    int rowsPerTable,
    List<Action> actions,
    int spaceCount,
    int maxPauseMillis,
    int transactionPercent,
    int maxStatementPauseMillis,
    int deletePercent,
    int referencePercent,
    int maxDrawCount,
    int variantPercent) {
  private static final List<Action> BROAD_ACTIONS =
      List.of(
          Action.CASCADE,
          Action.CASCADE,
          Action.CASCADE,
          Action.CASCADE,
          Action.SET_NULL,
          Action.SET_NULL,
          Action.RESTRICT,
          Action.NO_ACTION,
          Action.NONE);

  private static final List<List<Action>> CONTENDED_ACTIONS =
      List.of(
          BROAD_ACTIONS,
          List.of(Action.CASCADE, Action.RESTRICT),
          List.of(Action.CASCADE, Action.NO_ACTION),
          List.of(Action.CASCADE, Action.SET_NULL),
          List.of(
              Action.CASCADE, Action.CASCADE, Action.SET_NULL, Action.RESTRICT, Action.NO_ACTION));

  /** Many rows and mostly single statements, which builds deep subtrees. */
  static WorkloadProfile drawBroadProfile(RandomGenerator random) {
    return new WorkloadProfile(
        random.nextInt(2, 6), random.nextInt(3, 6), BROAD_ACTIONS, 2, 200, 8, 0, 20, 60, 1, 10);
  }

  /** Few rows, and many transaction blocks that stay open while other clients write. */
  static WorkloadProfile drawContendedProfile(RandomGenerator random) {
    return new WorkloadProfile(
        random.nextInt(2, 5),
        random.nextInt(1, 5),
        drawElement(random, CONTENDED_ACTIONS),
        1,
        drawElement(random, List.of(10, 30, 100)),
        drawElement(random, List.of(10, 30, 50)),
        drawElement(random, List.of(0, 10, 40)),
        drawElement(random, List.of(10, 20, 30)),
        drawElement(random, List.of(60, 75, 90)),
        drawElement(random, List.of(3, 8, 20)),
        drawElement(random, List.of(0, 10, 30)));
  }

  Action drawAction(RandomGenerator random) {
    return drawElement(random, actions);
  }

  private static <T> T drawElement(RandomGenerator random, List<T> elements) {
    return elements.get(random.nextInt(elements.size()));
  }
}
