package io.kindb.partition.state;

import io.kindb.partition.protocol.Tombstone;
import io.kindb.partition.protocol.Write;
import java.util.ArrayList;
import java.util.List;

/**
 * Changes that are applied atomically. {@code writes} never contains a {@code DeleteRow} or {@code
 * PatchRow}, and may remove entries of other partitions, which are then queued as stale.
 */
public record Mutation(List<Write> writes, List<Tombstone> tombstones) {
  public static Mutation createEmpty() {
    return new Mutation(new ArrayList<>(), new ArrayList<>(0));
  }

  public boolean startsCascade() {
    return !tombstones.isEmpty();
  }
}
