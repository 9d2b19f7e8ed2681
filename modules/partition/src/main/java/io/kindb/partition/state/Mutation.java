package io.kindb.partition.state;

import io.kindb.partition.protocol.Tombstone;
import io.kindb.partition.protocol.Write;
import java.util.ArrayList;
import java.util.List;

/** Changes that are applied atomically. {@code writes} never contains a {@code DeleteRow}. */
public record Mutation(List<Write> writes, List<Tombstone> tombstones) {
  public static Mutation createEmpty() {
    return new Mutation(new ArrayList<>(), new ArrayList<>());
  }

  public static Mutation removeEntries(List<byte[]> entryKeys) {
    var writes = new ArrayList<Write>(entryKeys.size());
    for (byte[] entryKey : entryKeys) {
      writes.add(new Write.RemoveEntry(entryKey));
    }
    return new Mutation(writes, List.of());
  }

  /** Returns whether a deleted row has children that remain to be deleted or nulled. */
  public boolean startsCascade() {
    for (Tombstone tombstone : tombstones) {
      if (tombstone.hasChildren()) {
        return true;
      }
    }
    return false;
  }
}
