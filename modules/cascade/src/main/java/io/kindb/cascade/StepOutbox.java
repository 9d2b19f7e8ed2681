package io.kindb.cascade;

import io.kindb.partition.protocol.Step;
import io.kindb.partition.protocol.StepList;
import io.kindb.runtime.WorkScheduler;
import java.util.ArrayList;
import java.util.List;

/** The steps of one request, and the entry of each. It accepts steps until it is full or sent. */
final class StepOutbox {
  final int partitionId;
  final StepList.Builder steps = new StepList.Builder();
  final List<RangeProgress.Entry> entries = new ArrayList<>();

  private int cost;

  StepOutbox(int partitionId) {
    this.partitionId = partitionId;
  }

  void addStep(Step step, RangeProgress.Entry entry) {
    steps.addStep(step);
    entries.add(entry);
    cost += entry.page().range.stepCost;
  }

  int getCost() {
    return cost;
  }

  boolean isFull() {
    return cost >= WorkScheduler.MAX_TASK_COST;
  }
}
