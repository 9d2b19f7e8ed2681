package io.kindb.simulator.cascade;

import io.kindb.partition.protocol.PartitionRequest;
import io.kindb.partition.protocol.PartitionResponse;
import io.kindb.simulator.runtime.Simulation;
import java.util.List;

/** For the tests of steps and probes, whose small trees would otherwise go in one commit. */
public final class TreeDeleteSwitch {
  private TreeDeleteSwitch() {}

  /** Ends every search at its first level, as a tree above the limits does. */
  public static void disableTreeDeletes(Simulation simulation) {
    simulation.setCallOverride(
        request ->
            request instanceof PartitionRequest.Envelope envelope
                    && envelope.request() instanceof PartitionRequest.ListChildEntries
                ? new PartitionResponse.ChildEntries(List.of())
                : null);
  }
}
