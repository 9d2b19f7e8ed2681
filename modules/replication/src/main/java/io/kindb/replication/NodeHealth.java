package io.kindb.replication;

import java.util.List;

/**
 * A node's assessment of itself, which its heartbeats carry.
 *
 * @param hasSlowLinks whether round trips to most of its peers were slow lately, because it loses
 *     packets or lacks CPU time
 * @param linkedNodeIds the peers that it reaches directly
 */
public record NodeHealth(boolean hasSlowDisk, boolean hasSlowLinks, List<Integer> linkedNodeIds) {
  public static final NodeHealth INITIAL = new NodeHealth(false, false, List.of());

  public boolean isDegraded() {
    return hasSlowDisk || hasSlowLinks;
  }
}
