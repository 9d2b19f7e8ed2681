package io.kindb.replication;

import java.util.List;

/**
 * A node's assessment of itself, which its heartbeats carry.
 *
 * @param hasSlowLinks whether round trips to most of its peers were slow lately, for example
 *     because it loses packets
 * @param linkedNodeIds the peers that it reaches directly
 */
public record NodeHealth(boolean hasSlowDisk, boolean hasSlowLinks, List<Integer> linkedNodeIds) {
  public static final NodeHealth INITIAL = new NodeHealth(false, false, List.of());

  public boolean isDegraded() {
    return hasSlowDisk || hasSlowLinks;
  }
}
