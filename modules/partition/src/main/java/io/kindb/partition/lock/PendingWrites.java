package io.kindb.partition.lock;

import static java.util.Objects.requireNonNull;

import io.kindb.catalog.Keys;
import io.kindb.partition.protocol.Write;
import io.kindb.partition.state.Effect.KeySpan;
import io.kindb.partition.state.Mutation;
import io.kindb.runtime.Bytes;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.TreeSet;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The writes that have a timestamp but are not applied yet, ordered by key. Removals of entries are
 * left out: a reader that sees such an entry rejects it at its row.
 */
public final class PendingWrites {
  private record PendingWrite(byte[] key, long voteTimestamp, @Nullable LockOwner owner) {}

  /** Writes that are searched together. */
  private sealed interface Run {
    long voteTimestamp();

    LockOwner owner();

    boolean hasWriteIn(byte[] startKey, byte[] endKey);
  }

  private record RangeRemoval(List<KeySpan> ranges, long voteTimestamp, LockOwner owner)
      implements Run {
    @Override
    public boolean hasWriteIn(byte[] startKey, byte[] endKey) {
      return ranges.stream().anyMatch(range -> range.overlaps(startKey, endKey));
    }
  }

  /** A large mutation whose writes are in key order. It is searched in place. */
  private record SortedRun(List<Write> writes, long voteTimestamp, LockOwner owner) implements Run {
    @Override
    public boolean hasWriteIn(byte[] startKey, byte[] endKey) {
      return !visitKeys(startKey, endKey, _ -> false);
    }

    /** Returns false as soon as {@code visitor} does. */
    boolean visitKeys(byte[] startKey, byte[] endKey, Predicate<byte[]> visitor) {
      int found = Collections.binarySearch(writes, new Write.PutEntry(startKey), Write.KEY_ORDER);
      for (Write write : writes.subList(found < 0 ? -found - 1 : found, writes.size())) {
        if (Arrays.compareUnsigned(write.key(), endKey) >= 0) {
          break;
        }
        if (!(write instanceof Write.RemoveEntry) && !visitor.test(write.key())) {
          return false;
        }
      }
      return true;
    }
  }

  private static final long ALL_BITS = -1;
  private static final int MIN_RUN_LENGTH = 16;
  private static final int MAX_RUN_COUNT = 32;

  private static final Comparator<PendingWrite> ORDER =
      (first, second) -> {
        int order = Arrays.compareUnsigned(first.key, second.key);
        return order != 0 ? order : Long.compare(first.voteTimestamp, second.voteTimestamp);
      };

  private final TreeSet<PendingWrite> writes = new TreeSet<>(ORDER);
  private final List<Run> runs = new ArrayList<>(0);

  /** Has the bit of each pending key, and all bits if there is a run. Most reads test only this. */
  private long keyFilter;

  /** Makes readers of the mutation's keys wait for the release of {@code owner}. */
  public void addWrites(Mutation mutation, long voteTimestamp, LockOwner owner) {
    if (mutation.writes().size() >= MIN_RUN_LENGTH
        && runs.size() < MAX_RUN_COUNT
        && isSorted(mutation.writes())) {
      runs.add(new SortedRun(mutation.writes(), voteTimestamp, owner));
      keyFilter = ALL_BITS;
      return;
    }
    for (Write write : mutation.writes()) {
      if (!(write instanceof Write.RemoveEntry)) {
        writes.add(new PendingWrite(write.key(), voteTimestamp, owner));
        keyFilter |= computeFilterBit(write.key());
      }
    }
  }

  /** As {@link #addWrites}, for the removal of {@code ranges}, until {@link #removeRun}. */
  public void addRanges(List<KeySpan> ranges, long timestamp, LockOwner owner) {
    runs.add(new RangeRemoval(ranges, timestamp, owner));
    keyFilter = ALL_BITS;
  }

  /** Returns whether there was a run of writes with {@code voteTimestamp}. */
  public boolean removeRun(long voteTimestamp) {
    boolean isRemoved = runs.removeIf(run -> run.voteTimestamp() == voteTimestamp);
    clearFilterIfEmpty();
    return isRemoved;
  }

  public void removeWrites(Mutation mutation, long voteTimestamp) {
    if (!runs.isEmpty() && removeRun(voteTimestamp)) {
      return;
    }
    for (Write write : mutation.writes()) {
      if (!(write instanceof Write.RemoveEntry)) {
        writes.remove(new PendingWrite(write.key(), voteTimestamp, null));
      }
    }
    clearFilterIfEmpty();
  }

  private void clearFilterIfEmpty() {
    if (writes.isEmpty() && runs.isEmpty()) {
      keyFilter = 0;
    }
  }

  private static long computeFilterBit(byte[] key) {
    return 1L << (Keys.computeHash(key) & (Long.SIZE - 1));
  }

  public boolean hasWrite(byte[] key) {
    if (keyFilter == 0 || (keyFilter & computeFilterBit(key)) == 0) {
      return false;
    }
    for (int index = 0; index < runs.size(); index++) {
      if (runs.get(index).hasWriteIn(key, Bytes.computeSuccessor(key))) {
        return true;
      }
    }
    PendingWrite next = writes.isEmpty() ? null : writes.ceiling(new PendingWrite(key, 0, null));
    return next != null && Arrays.equals(next.key, key);
  }

  /** Returns the owner of a proposed removal of a range that contains {@code key}, or null. */
  public @Nullable LockOwner findRangeRemover(byte[] key) {
    for (int index = 0; index < runs.size(); index++) {
      if (runs.get(index) instanceof RangeRemoval removal
          && removal.hasWriteIn(key, Bytes.computeSuccessor(key))) {
        return removal.owner;
      }
    }
    return null;
  }

  /** Returns the prepared writers of {@code key}, whose outcome would follow a new proposal. */
  public List<LockOwner> listUndecidedWriters(byte[] key) {
    if (!hasWrite(key)) {
      return List.of();
    }
    var owners = new ArrayList<LockOwner>(1);
    collectOwners(key, Bytes.computeSuccessor(key), Long.MAX_VALUE, owners);
    owners.removeIf(LockOwner::isDecided);
    return owners;
  }

  /**
   * Adds to {@code owners} the writers in {@code [startKey, endKey)} that voted by {@code
   * timestamp}.
   */
  public void collectOwners(
      byte[] startKey, byte[] endKey, long timestamp, Collection<LockOwner> owners) {
    if (keyFilter == 0) {
      return;
    }
    for (Run run : runs) {
      if (run.voteTimestamp() <= timestamp && run.hasWriteIn(startKey, endKey)) {
        owners.add(run.owner());
      }
    }
    if (writes.isEmpty()) {
      return;
    }
    for (PendingWrite write :
        writes.subSet(new PendingWrite(startKey, 0, null), new PendingWrite(endKey, 0, null))) {
      if (write.voteTimestamp <= timestamp) {
        owners.add(requireNonNull(write.owner));
      }
    }
  }

  /**
   * Returns the keys in {@code [startKey, endKey)} that have a write of their own, with a vote up
   * to {@code timestamp}, in no order.
   */
  public List<byte[]> listKeys(byte[] startKey, byte[] endKey, long timestamp) {
    var keys = new ArrayList<byte[]>();
    for (Run run : runs) {
      if (run instanceof SortedRun sorted && sorted.voteTimestamp <= timestamp) {
        sorted.visitKeys(startKey, endKey, keys::add);
      }
    }
    for (PendingWrite write :
        writes.subSet(new PendingWrite(startKey, 0, null), new PendingWrite(endKey, 0, null))) {
      if (write.voteTimestamp <= timestamp) {
        keys.add(write.key);
      }
    }
    return keys;
  }

  private static boolean isSorted(List<Write> writes) {
    Write previous = null;
    for (Write write : writes) {
      if (previous != null && Write.KEY_ORDER.compare(previous, write) >= 0) {
        return false;
      }
      previous = write;
    }
    return true;
  }
}
