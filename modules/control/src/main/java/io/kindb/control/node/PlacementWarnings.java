package io.kindb.control.node;

import io.kindb.control.image.Assignment;
import io.kindb.control.image.Member;
import io.kindb.control.image.Topology;
import io.kindb.control.placement.Location;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import java.util.stream.Collectors;

/** Describes the conditions of a placement that need an operator. */
final class PlacementWarnings {
  private PlacementWarnings() {}

  static List<String> listWarnings(Topology topology) {
    var warnings = new ArrayList<String>();
    topology
        .groupHoldersByZone()
        .forEach(
            (zone, holders) -> {
              if (holders.stream().allMatch(member -> member.state() == Member.State.DEAD)) {
                warnings.add(
                    "zone %s is silent, so its replicas are not re-created; if it will not return, decommission nodes %s"
                        .formatted(
                            zone,
                            holders.stream()
                                .map(member -> String.valueOf(member.nodeId()))
                                .collect(Collectors.joining(","))));
              }
            });
    describeUnmetSpread(topology, "zone", Location::zone).ifPresent(warnings::add);
    describeUnmetSpread(topology, "host", Location::host).ifPresent(warnings::add);
    return warnings;
  }

  /** Counts the partitions with more replicas in one failure domain than an even spread gives. */
  private static Optional<String> describeUnmetSpread(
      Topology topology, String domainKind, Function<Location, String> domainGetter) {
    Map<Integer, String> domainsByNodeId =
        topology.members().values().stream()
            .filter(member -> member.state() == Member.State.ACTIVE)
            .map(Member::toLocation)
            .collect(Collectors.toMap(Location::nodeId, domainGetter));
    int domainCount = new HashSet<>(domainsByNodeId.values()).size();
    int partitionCount = 0;
    for (Assignment assignment : topology.assignments().subList(1, topology.assignments().size())) {
      List<String> domains =
          assignment.voters().stream()
              .filter(domainsByNodeId::containsKey)
              .map(domainsByNodeId::get)
              .toList();
      if (domains.stream()
          .anyMatch(
              domain ->
                  Collections.frequency(domains, domain)
                      > Math.ceilDiv(assignment.voters().size(), domainCount))) {
        partitionCount++;
      }
    }
    return partitionCount == 0
        ? Optional.empty()
        : Optional.of(
            "%d partitions are not spread evenly over %ss; if no move is pending, add nodes or disk space to the smallest %s"
                .formatted(partitionCount, domainKind, domainKind));
  }
}
