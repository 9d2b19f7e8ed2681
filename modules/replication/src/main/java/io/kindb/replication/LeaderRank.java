package io.kindb.replication;

import java.util.Comparator;
import java.util.Map;
import java.util.Optional;
import java.util.function.IntFunction;
import java.util.stream.Stream;

/**
 * How well a voter would lead a group. The components are in order of their weight, and a greater
 * rank is better. Every node computes it from the same reports, so no two pass a group back and
 * forth.
 *
 * @param missingLinkCount the healthy members that it does not reach
 * @param isNearMajority false if another voter reaches a majority much sooner
 */
record LeaderRank(
    boolean reachesMajority, boolean isHealthy, long missingLinkCount, boolean isNearMajority)
    implements Comparable<LeaderRank> {
  private static final LeaderRank UNABLE_TO_LEAD = new LeaderRank(false, false, 0, false);

  private static final Comparator<LeaderRank> ORDER =
      Comparator.comparing(LeaderRank::reachesMajority)
          .thenComparing(LeaderRank::isHealthy)
          .thenComparingLong(rank -> -rank.missingLinkCount)
          .thenComparing(LeaderRank::isNearMajority);

  static LeaderRank computeRank(
      int nodeId, Configuration configuration, IntFunction<NodeHealth> healthByNodeId) {
    NodeHealth health = healthByNodeId.apply(nodeId);
    if (!configuration.hasQuorum(
        voterId -> voterId == nodeId || health.linkedNodeIds().contains(voterId))) {
      return UNABLE_TO_LEAD;
    }
    long missingLinkCount =
        Stream.concat(configuration.voters().stream(), configuration.learners().stream())
            .filter(memberId -> memberId != nodeId && !healthByNodeId.apply(memberId).isDegraded())
            .filter(memberId -> !health.linkedNodeIds().contains(memberId))
            .count();
    int roundTripMillis = findMajorityRoundTripMillis(nodeId, health, configuration).orElse(0);
    boolean isNearMajority =
        configuration.voters().stream()
            .flatMap(
                voterId ->
                    findMajorityRoundTripMillis(
                        voterId, healthByNodeId.apply(voterId), configuration)
                        .stream())
            .noneMatch(otherMillis -> HealthView.isDistant(roundTripMillis, otherMillis));
    return new LeaderRank(true, !health.isDegraded(), missingLinkCount, isNearMajority);
  }

  /** A voter that is down counts with its last round trip, so its restart moves no other leader. */
  private static Optional<Integer> findMajorityRoundTripMillis(
      int nodeId, NodeHealth health, Configuration configuration) {
    Map<Integer, Integer> millisByNodeId = health.roundTripMillisByNodeId();
    return millisByNodeId.values().stream()
        .filter(
            limitMillis ->
                configuration.hasQuorum(
                    voterId ->
                        voterId == nodeId
                            || millisByNodeId.getOrDefault(voterId, Integer.MAX_VALUE)
                                <= limitMillis))
        .min(Comparator.naturalOrder());
  }

  @Override
  public int compareTo(LeaderRank other) {
    return ORDER.compare(this, other);
  }
}
