package io.kindb.control.leader;

import io.kindb.control.image.Member;
import io.kindb.control.image.Topology;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Suspends the repair of a zone in which every node is silent. Such a zone usually returns with its
 * data, and a repair would copy a third of the cluster onto the remaining nodes, and then back.
 *
 * <p>The nodes of a zone neither stop nor start at once. So a suspension begins after half of the
 * dead-node timeout, and ends one timeout after the first node has returned.
 */
final class ZoneMonitor {
  private static final Logger LOGGER = LoggerFactory.getLogger(ZoneMonitor.class);

  private final NodeMonitor nodeMonitor;

  /** For each suspended zone, the last time at which it was silent. */
  private final Map<String, Long> lastSilenceMillisByZone = new TreeMap<>();

  ZoneMonitor(NodeMonitor nodeMonitor) {
    this.nodeMonitor = nodeMonitor;
  }

  void updateSuspensions(Topology topology, long nowMillis) {
    long timeoutMillis = 1_000L * topology.settings().deadNodeTimeoutSeconds();
    Predicate<Member> isSilent =
        member ->
            member.state() == Member.State.DEAD
                || nodeMonitor.getSilenceMillis(member.nodeId()) > timeoutMillis / 2;
    if (topology.members().values().stream().noneMatch(isSilent)) {
      lastSilenceMillisByZone.clear();
      return;
    }
    topology
        .groupHoldersByZone()
        .forEach(
            (zone, holders) -> {
              if (holders.stream().allMatch(isSilent)
                  && lastSilenceMillisByZone.put(zone, nowMillis) == null) {
                LOGGER.warn(
                    "All {} nodes of zone {} are silent, so their repair is suspended",
                    holders.size(),
                    zone);
              }
            });
    lastSilenceMillisByZone
        .values()
        .removeIf(silenceMillis -> nowMillis - silenceMillis > timeoutMillis);
  }

  /** Returns the members that keep their replicas even if they are dead. */
  Set<Integer> getSuspendedNodeIds(Topology topology) {
    return lastSilenceMillisByZone.keySet().stream()
        .flatMap(zone -> topology.groupHoldersByZone().getOrDefault(zone, List.of()).stream())
        .map(Member::nodeId)
        .collect(Collectors.toSet());
  }
}
