package io.kindb.bench.mix;

import io.kindb.bench.schema.Dataset;
import io.kindb.bench.schema.Share;
import java.util.Arrays;
import java.util.random.RandomGenerator;

/** The Zipf distribution of traffic over the workspaces of one share. Immutable. */
final class WorkspaceDistribution {
  private static final double EXPONENT = 0.8;

  private final double[] cumulativeWeights;
  private final double trafficFraction;

  WorkspaceDistribution(Dataset dataset, Share share) {
    cumulativeWeights = new double[share.countWorkspaces(dataset)];
    double shareWeight = 0;
    double totalWeight = 0;
    for (int index = 0; index < dataset.workspaceCount(); index++) {
      double weight = Math.pow(index + 1, -EXPONENT);
      totalWeight += weight;
      if (share.containsWorkspace(index)) {
        shareWeight += weight;
        cumulativeWeights[share.toOffset(index)] = shareWeight;
      }
    }
    trafficFraction = shareWeight / totalWeight;
  }

  /** Returns the fraction of all traffic that goes to this share. */
  double getTrafficFraction() {
    return trafficFraction;
  }

  /** Returns the offset of a workspace within the share. */
  int chooseOffset(RandomGenerator random) {
    double weight = random.nextDouble(cumulativeWeights[cumulativeWeights.length - 1]);
    int position = Arrays.binarySearch(cumulativeWeights, weight);
    return position >= 0 ? position : -position - 1;
  }
}
