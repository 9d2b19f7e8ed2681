package io.kindb.partition.state;

import io.kindb.partition.protocol.TransactionId;
import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * The recent transaction outcomes of a partition (I5), in the order of the log.
 *
 * <p>Every write adds one that lives for seconds, so they are kept in primitive arrays, which cost
 * the collector nothing. Only a leader searches them, so the hash index is built on demand.
 */
public final class OutcomeTable {
  /** The stored form. */
  record Image(
      long watermark,
      long[] idTimestamps,
      int[] origins,
      long[] commitTimestamps,
      List<int[]> participantIds) {
    static final Image EMPTY = new Image(0, new long[0], new int[0], new long[0], List.of());
  }

  /** The participants of an outcome that no other partition depends on. */
  static final int[] NO_PARTICIPANTS = {};

  private final LongArrayList idTimestamps;
  private final IntArrayList origins;
  private final LongArrayList commitTimestamps;
  private final List<int[]> participantIds;
  private long watermark;

  /** Open addressing; a slot holds an outcome's index plus one, or 0. */
  private int[] slots = {};

  private int indexedCount;

  OutcomeTable(Image image) {
    watermark = image.watermark;
    idTimestamps = new LongArrayList(image.idTimestamps);
    origins = new IntArrayList(image.origins);
    commitTimestamps = new LongArrayList(image.commitTimestamps);
    participantIds = new ArrayList<>(image.participantIds);
  }

  Image createImage() {
    return new Image(
        watermark,
        idTimestamps.toLongArray(),
        origins.toIntArray(),
        commitTimestamps.toLongArray(),
        participantIds);
  }

  public long getWatermark() {
    return watermark;
  }

  public int getCount() {
    return origins.size();
  }

  public TransactionId getId(int index) {
    return new TransactionId(idTimestamps.getLong(index), origins.getInt(index));
  }

  /** Returns the commit timestamp, or {@code Resolve.ABORT}. */
  public long getCommitTimestamp(int index) {
    return commitTimestamps.getLong(index);
  }

  /** Returns the partitions that must apply the outcome before it is forgotten. */
  public int[] getParticipantIds(int index) {
    return participantIds.get(index);
  }

  /** Returns the index of the outcome of {@code id}, or -1. */
  public int findIndex(TransactionId id) {
    updateSlots();
    for (int slot = computeSlot(id.timestamp()); slots[slot] != 0; slot = getNextSlot(slot)) {
      int index = slots[slot] - 1;
      if (idTimestamps.getLong(index) == id.timestamp() && origins.getInt(index) == id.origin()) {
        return index;
      }
    }
    return -1;
  }

  void addOutcome(TransactionId id, long commitTimestamp, int[] participants) {
    idTimestamps.add(id.timestamp());
    origins.add(id.origin());
    commitTimestamps.add(commitTimestamp);
    participantIds.add(participants);
  }

  void forgetOutcomes(Effect.ForgetOutcomes effect) {
    watermark = Math.max(watermark, effect.watermark());
    int keptCount = 0;
    for (int index = 0; index < getCount(); index++) {
      if (index >= effect.examinedCount()
          || idTimestamps.getLong(index) >= effect.watermark()
          || Arrays.binarySearch(effect.retainedIndexes(), index) >= 0) {
        idTimestamps.set(keptCount, idTimestamps.getLong(index));
        origins.set(keptCount, origins.getInt(index));
        commitTimestamps.set(keptCount, commitTimestamps.getLong(index));
        participantIds.set(keptCount++, participantIds.get(index));
      }
    }
    idTimestamps.size(keptCount);
    origins.size(keptCount);
    commitTimestamps.size(keptCount);
    participantIds.subList(keptCount, participantIds.size()).clear();
    slots = new int[0];
  }

  private void updateSlots() {
    if (slots.length <= 2 * getCount()) {
      slots = new int[HashCommon.nextPowerOfTwo(4 * getCount() + 4)];
      indexedCount = 0;
    }
    while (indexedCount < getCount()) {
      int slot = computeSlot(idTimestamps.getLong(indexedCount));
      while (slots[slot] != 0) {
        slot = getNextSlot(slot);
      }
      slots[slot] = ++indexedCount;
    }
  }

  private int computeSlot(long idTimestamp) {
    return (int) HashCommon.mix(idTimestamp) & (slots.length - 1);
  }

  private int getNextSlot(int slot) {
    return (slot + 1) & (slots.length - 1);
  }
}
