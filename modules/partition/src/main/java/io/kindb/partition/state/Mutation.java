package io.kindb.partition.state;

import io.kindb.partition.protocol.Tombstone;
import io.kindb.partition.protocol.Write;
import io.kindb.runtime.Since;
import java.util.ArrayList;
import java.util.List;

/**
 * Changes that are applied atomically. {@code writes} never contains a {@code DeleteRow} or {@code
 * PatchRow}, and may remove entries of other partitions, which are then queued as stale.
 */
public record Mutation(
    List<Write> writes,
    List<Tombstone> tombstones,
    @Since(4) List<ExclusiveWrite> exclusiveWrites) {
  /**
   * An update of the row {@code key} under a lock that excludes key sharing.
   *
   * @param movesRow whether the row gets a new primary key
   */
  public record ExclusiveWrite(byte[] key, boolean movesRow) {}

  public Mutation(List<Write> writes, List<Tombstone> tombstones) {
    this(writes, tombstones, List.of());
  }

  public static Mutation createEmpty() {
    return new Mutation(new ArrayList<>(), new ArrayList<>(0), new ArrayList<>(0));
  }

  public boolean startsCascade() {
    return !tombstones.isEmpty();
  }
}
