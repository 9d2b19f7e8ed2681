package io.kindb.transaction.audit;

import com.dynatrace.hash4j.hashing.Hasher64;
import com.dynatrace.hash4j.hashing.Hashing;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * An invertible Bloom lookup table of the entries that rows require, minus those that exist. Each
 * entry is added to one cell in each of three sections. If the difference has fewer entries than
 * about 80% of the cells, they can all be recovered, whatever the size of the two sets.
 *
 * @param hashSums by cell, the sum of its entries' hashes
 * @param tagSums by cell, the sum of their tags: a second hash plus the entry's bucket in the
 *     {@link EntryDigest}. It identifies a cell with one entry, and the sign of that entry.
 */
public record EntrySketch(long[] hashSums, long[] tagSums) {
  /** {@code sign} is 1 for an entry that is required and absent, and -1 for a stale one. */
  record Difference(long hash, int bucketIndex, int sign) {}

  private static final int SECTION_COUNT = 3;
  private static final int SECTION_CELLS_PER_PARTITION = 64;
  private static final int MAX_SECTION_CELL_COUNT = 40_000;
  private static final Hasher64 HASHER = Hashing.komihash5_0();

  static EntrySketch createEmpty(int partitionCount) {
    int cellCount =
        SECTION_COUNT
            * Math.min(SECTION_CELLS_PER_PARTITION * partitionCount, MAX_SECTION_CELL_COUNT);
    return new EntrySketch(new long[cellCount], new long[cellCount]);
  }

  void addEntry(long hash, int bucketIndex, int sign) {
    long tag = rehash(hash, SECTION_COUNT) + bucketIndex;
    for (int section = 0; section < SECTION_COUNT; section++) {
      int cellIndex = computeCellIndex(hash, section);
      hashSums[cellIndex] += sign * hash;
      tagSums[cellIndex] += sign * tag;
    }
  }

  void addSketch(EntrySketch other) {
    Arrays.setAll(hashSums, index -> hashSums[index] + other.hashSums[index]);
    Arrays.setAll(tagSums, index -> tagSums[index] + other.tagSums[index]);
  }

  boolean isEmpty() {
    return IntStream.range(0, hashSums.length)
        .allMatch(index -> hashSums[index] == 0 && tagSums[index] == 0);
  }

  /** Removes and returns the entries that can be recovered. That is all if it is empty then. */
  List<Difference> removeDifferences(int bucketCount) {
    var differences = new ArrayList<Difference>();
    var cellIndexes = new IntArrayList(IntStream.range(0, hashSums.length).toArray());
    while (!cellIndexes.isEmpty()) {
      Difference difference = findOnlyEntry(cellIndexes.popInt(), bucketCount);
      if (difference != null) {
        differences.add(difference);
        addEntry(difference.hash, difference.bucketIndex, -difference.sign);
        for (int section = 0; section < SECTION_COUNT; section++) {
          cellIndexes.add(computeCellIndex(difference.hash, section));
        }
      }
    }
    return differences;
  }

  private @Nullable Difference findOnlyEntry(int cellIndex, int bucketCount) {
    for (int sign = -1; sign <= 1 && hashSums[cellIndex] != 0; sign += 2) {
      long hash = sign * hashSums[cellIndex];
      long bucketIndex = sign * tagSums[cellIndex] - rehash(hash, SECTION_COUNT);
      if (bucketIndex >= 0
          && bucketIndex < bucketCount
          && computeCellIndex(hash, cellIndex / getSectionSize()) == cellIndex) {
        return new Difference(hash, (int) bucketIndex, sign);
      }
    }
    return null;
  }

  private int computeCellIndex(long hash, int section) {
    return section * getSectionSize() + Math.floorMod(rehash(hash, section), getSectionSize());
  }

  private int getSectionSize() {
    return hashSums.length / SECTION_COUNT;
  }

  private static long rehash(long hash, int seed) {
    return HASHER.hashLongLongToLong(hash, seed);
  }
}
