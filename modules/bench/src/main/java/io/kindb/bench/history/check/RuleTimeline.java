package io.kindb.bench.history.check;

import io.kindb.bench.history.model.Response;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.stream.IntStream;

/**
 * Which versions of one rule a request may follow. A version is possible from its first proposal
 * until a later version is acknowledged.
 */
final class RuleTimeline {
  private final NavigableMap<Long, Integer> proposedVersions =
      new TreeMap<>(Map.of(Long.MIN_VALUE, 0));
  private final NavigableMap<Long, Integer> acknowledgedVersions =
      new TreeMap<>(Map.of(Long.MIN_VALUE, 0));

  void recordProposal(int version, long timeMicros) {
    proposedVersions.put(timeMicros, Math.max(version, proposedVersions.lastEntry().getValue()));
  }

  void recordAcknowledgement(int version, long timeMicros) {
    acknowledgedVersions.put(timeMicros, version);
  }

  /** Returns the versions that may have been in force during the exchange, in ascending order. */
  List<Integer> listVersions(Response response) {
    int oldest = acknowledgedVersions.lowerEntry(response.startMicros()).getValue();
    int newest = proposedVersions.floorEntry(response.endMicros()).getValue();
    return IntStream.rangeClosed(oldest, newest).boxed().toList();
  }
}
