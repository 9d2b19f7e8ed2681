package io.kindb.control.placement;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;

/** Gives each copyset an equal share of the partitions, keeping as many replicas as possible. */
final class PartitionDistributor {
  private final List<List<Integer>> copysets;
  private final List<List<Integer>> currentReplicas;
  private final List<List<Integer>> copysetIndexesByNode = new ArrayList<>();
  private final int[] freeCounts;
  private final int[] chosenCopysetIndexes;

  private PartitionDistributor(
      int nodeCount, List<List<Integer>> copysets, List<List<Integer>> currentReplicas) {
    this.copysets = copysets;
    this.currentReplicas = currentReplicas;
    freeCounts = new int[copysets.size()];
    chosenCopysetIndexes = new int[currentReplicas.size()];
    Arrays.fill(chosenCopysetIndexes, -1);
    IntStream.range(0, nodeCount).forEach(_ -> copysetIndexesByNode.add(new ArrayList<>()));
    for (int index = 0; index < copysets.size(); index++) {
      for (int node : copysets.get(index)) {
        copysetIndexesByNode.get(node).add(index);
      }
    }
  }

  /**
   * Returns the copyset of each partition.
   *
   * @param currentSizes for each copyset, the number of partitions that it was derived from
   */
  static List<List<Integer>> distributePartitions(
      int nodeCount,
      List<List<Integer>> copysets,
      int[] currentSizes,
      List<List<Integer>> currentReplicas) {
    var distributor = new PartitionDistributor(nodeCount, copysets, currentReplicas);
    distributor.computeQuotas(nodeCount, currentSizes);
    for (int overlap = copysets.getFirst().size(); overlap > 0; overlap--) {
      distributor.assignOverlapping(overlap);
    }
    distributor.assignRemaining();
    return Arrays.stream(distributor.chosenCopysetIndexes).mapToObj(copysets::get).toList();
  }

  /** Leaves the remainder of the division where it is, then shifts it to less loaded nodes. */
  private void computeQuotas(int nodeCount, int[] currentSizes) {
    int baseQuota = currentReplicas.size() / copysets.size();
    int[] nodeLoads = new int[nodeCount];
    IntStream.range(0, copysets.size()).forEach(index -> changeQuota(index, baseQuota, nodeLoads));
    IntStream.range(0, copysets.size())
        .boxed()
        .sorted(Comparator.comparingInt(index -> -currentSizes[index]))
        .limit(currentReplicas.size() % copysets.size())
        .forEach(index -> changeQuota(index, 1, nodeLoads));
    boolean changed = true;
    while (changed) {
      changed = false;
      for (int index = 0; index < copysets.size(); index++) {
        changed |= freeCounts[index] > baseQuota && shiftRemainder(index, baseQuota, nodeLoads);
      }
    }
  }

  /** Moves one unit of quota from {@code source} if that lowers the sum of the squared loads. */
  private boolean shiftRemainder(int source, int baseQuota, int[] nodeLoads) {
    changeQuota(source, -1, nodeLoads);
    int best = source;
    int bestLoad = sumLoads(source, nodeLoads);
    for (int index = 0; index < copysets.size(); index++) {
      if (freeCounts[index] == baseQuota && sumLoads(index, nodeLoads) < bestLoad) {
        best = index;
        bestLoad = sumLoads(index, nodeLoads);
      }
    }
    changeQuota(best, 1, nodeLoads);
    return best != source;
  }

  private void changeQuota(int copysetIndex, int increment, int[] nodeLoads) {
    freeCounts[copysetIndex] += increment;
    copysets.get(copysetIndex).forEach(node -> nodeLoads[node] += increment);
  }

  private int sumLoads(int copysetIndex, int[] nodeLoads) {
    int sum = 0;
    for (int node : copysets.get(copysetIndex)) {
      sum += nodeLoads[node];
    }
    return sum;
  }

  /** Assigns each partition that has {@code overlap} replicas in a copyset with room. */
  private void assignOverlapping(int overlap) {
    for (int partition = 0; partition < chosenCopysetIndexes.length; partition++) {
      if (chosenCopysetIndexes[partition] < 0) {
        int assignedPartition = partition;
        List<Integer> replicas = currentReplicas.get(partition);
        replicas.stream()
            .flatMap(node -> copysetIndexesByNode.get(node).stream())
            .filter(index -> freeCounts[index] > 0)
            .filter(
                index -> copysets.get(index).stream().filter(replicas::contains).count() >= overlap)
            .findFirst()
            .ifPresent(index -> assignPartition(assignedPartition, index));
      }
    }
  }

  private void assignRemaining() {
    int copysetIndex = 0;
    for (int partition = 0; partition < chosenCopysetIndexes.length; partition++) {
      if (chosenCopysetIndexes[partition] < 0) {
        while (freeCounts[copysetIndex] == 0) {
          copysetIndex++;
        }
        assignPartition(partition, copysetIndex);
      }
    }
  }

  private void assignPartition(int partition, int copysetIndex) {
    chosenCopysetIndexes[partition] = copysetIndex;
    freeCounts[copysetIndex]--;
  }
}
