package io.kindb.simulator.runtime;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.kindb.runtime.EventLoop;
import io.kindb.runtime.Promise;
import io.kindb.runtime.Unit;
import io.kindb.runtime.WorkClass;
import io.kindb.runtime.WorkPriority;
import io.kindb.runtime.WorkScheduler;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class WorkSchedulerTest {
  private final Simulation simulation = new Simulation(1);
  private final EventLoop loop = simulation.addNode(1).start().getEventLoop(0);
  private final List<String> completedNames = new ArrayList<>();

  @Test
  void foregroundRunsFirstAndOtherClassesAlternateByEarliestDeadline() {
    submitTask("late cascade", new WorkPriority(WorkClass.CASCADE, 0, 60_000));
    submitTask("early cascade", new WorkPriority(WorkClass.CASCADE, 0, 5_000));
    submitTask("first cleanup", WorkPriority.createFifo(WorkClass.CLEANUP, loop));
    submitTask("second cleanup", WorkPriority.createFifo(WorkClass.CLEANUP, loop));
    submitTask("foreground", WorkPriority.FOREGROUND);
    simulation.runFor(10);
    assertThat(completedNames)
        .containsExactly(
            "foreground", "early cascade", "first cleanup", "late cascade", "second cleanup");
  }

  @Test
  void backgroundWorkTakesIdleTimeAndYieldsAfterOneTask() {
    for (int count = 0; count < 1_000; count++) {
      submitTask("step", WorkPriority.createFifo(WorkClass.CASCADE, loop));
    }
    simulation.runFor(100);
    int completedCount = completedNames.size();
    assertThat(completedCount).isBetween(85, 100);

    loop.execute(() -> completedNames.add("request"));
    simulation.runFor(10);
    assertThat(completedNames.indexOf("request")).isBetween(completedCount, completedCount + 1);
  }

  @Test
  void slowClientReadsLimitYoungCascadesButNoCleanup() {
    submitTasks("step", WorkPriority.createFifo(WorkClass.CASCADE, loop));
    runWithClientDelay(/* delayMillis= */ 1, /* durationMillis= */ 1_000);
    assertThat(completedNames).hasSizeGreaterThan(850);

    runWithClientDelay(/* delayMillis= */ 20, /* durationMillis= */ 2_000);
    completedNames.clear();
    runWithClientDelay(/* delayMillis= */ 20, /* durationMillis= */ 1_000);
    assertThat(completedNames).hasSizeBetween(35, 45);

    submitTasks("cleanup", WorkPriority.createFifo(WorkClass.CLEANUP, loop));
    runWithClientDelay(/* delayMillis= */ 20, /* durationMillis= */ 1_000);
    assertThat(completedNames).filteredOn("cleanup"::equals).hasSizeGreaterThan(800);
  }

  @Test
  void limitEndsWithoutClientsAndForOldCascades() {
    runWithClientDelay(/* delayMillis= */ 20, /* durationMillis= */ 1_000);
    submitTasks("step", WorkPriority.createFifo(WorkClass.CASCADE, loop));
    simulation.runFor(3_000);
    assertThat(completedNames).hasSizeGreaterThan(900);

    runWithClientDelay(/* delayMillis= */ 20, /* durationMillis= */ 27_000);
    completedNames.clear();
    runWithClientDelay(/* delayMillis= */ 20, /* durationMillis= */ 1_000);
    assertThat(completedNames).hasSizeGreaterThan(800);
  }

  private void submitTasks(String name, WorkPriority priority) {
    for (int count = 0; count < 10_000; count++) {
      submitTask(name, priority);
    }
  }

  private void runWithClientDelay(long delayMillis, long durationMillis) {
    for (long millis = 0; millis < durationMillis; millis += 10) {
      loop.execute(() -> loop.getScheduler().recordClientDelay(delayMillis * 1_000_000));
      simulation.runFor(10);
    }
  }

  @Test
  void operationWaitsForForegroundTasksAndYieldsItsFailure() {
    var failure = new IllegalStateException("the scan failed");
    Promise<Unit> result =
        loop.getScheduler()
            .runOperation(
                WorkClass.AUDIT,
                () -> {
                  completedNames.add("audit");
                  throw failure;
                });
    submitTask("foreground", WorkPriority.FOREGROUND);
    assertThatThrownBy(() -> simulation.await(result)).isSameAs(failure);
    assertThat(completedNames).containsExactly("foreground", "audit");
  }

  /** The task takes a millisecond of simulated CPU time. */
  private void submitTask(String name, WorkPriority priority) {
    loop.getScheduler()
        .submitTask(
            priority,
            () -> {
              completedNames.add(name);
              return WorkScheduler.MAX_TASK_COST;
            });
  }
}
