package io.kindb.simulator.packets;

import io.kindb.partition.protocol.PartitionRequest;
import io.kindb.simulator.cluster.SimulatedCluster;
import java.util.Map;
import java.util.TreeMap;

/** Counts the calls, frames and effects of a cluster, by their type. */
final class CascadeCounter {
  private final SimulatedCluster cluster;
  private final Map<String, Long> countsByName = new TreeMap<>();
  private long firstFrameCount;

  CascadeCounter(SimulatedCluster cluster) {
    this.cluster = cluster;
    firstFrameCount = cluster.getSimulation().getNetwork().getFrameCount();
    cluster.getSimulation().addCallObserver((_, _, request, _) -> countCall(request));
    cluster.addEffectListener(effect -> addCount("applied " + effect.getClass().getSimpleName()));
  }

  /** Returns the counts since the previous call. Each replica counts an applied effect. */
  Map<String, Long> takeCounts() {
    long frameCount = cluster.getSimulation().getNetwork().getFrameCount();
    var counts = new TreeMap<>(countsByName);
    counts.put("frames", frameCount - firstFrameCount);
    firstFrameCount = frameCount;
    countsByName.clear();
    return counts;
  }

  private void countCall(Object request) {
    Object content =
        request instanceof PartitionRequest.Envelope envelope ? envelope.request() : request;
    if (content instanceof PartitionRequest.ApplySteps steps) {
      addCount(
          steps.paced() ? "ApplySteps paced" : steps.longPoll() ? "ApplySteps poll" : "ApplySteps");
      countsByName.merge(
          "steps at depth " + steps.depth(), (long) steps.steps().count(), Long::sum);
    } else {
      addCount(content.getClass().getSimpleName());
    }
  }

  private void addCount(String name) {
    countsByName.merge(name, 1L, Long::sum);
  }
}
