package io.kindb.sql.search;

import it.unimi.dsi.fastutil.longs.Long2IntMap;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.Arrays;
import java.util.function.LongConsumer;

/**
 * Finds the stretch of a text's trigrams that is most similar to a pattern. As in {@code pg_trgm},
 * the search is greedy: a window grows to the right, and its start advances wherever that improves
 * it.
 */
public final class WordSimilarity {
  private final long[] patternTrigrams;
  private final LongList trigrams = new LongArrayList();
  private final boolean isStrict;

  /** The last index of each distinct trigram of the window. */
  private final Long2IntMap lastIndexesByTrigram = new Long2IntOpenHashMap();

  private int start;
  private int sharedCount;

  private WordSimilarity(String pattern, String text, boolean isStrict) {
    patternTrigrams = Trigrams.collectTrigrams(pattern);
    Trigrams.visitTrigrams(text, trigrams::add);
    this.isStrict = isStrict;
  }

  /** With {@code isStrict}, a stretch consists of whole words. */
  public static float computeSimilarity(
      String pattern, String text, boolean isStrict, LongConsumer stepCounter) {
    stepCounter.accept((long) pattern.length() + text.length());
    return new WordSimilarity(pattern, text, isStrict).findMaximum(stepCounter);
  }

  private float findMaximum(LongConsumer stepCounter) {
    float maximum = 0;
    for (int end = 0; end < trigrams.size(); end++) {
      long trigram = trigrams.getLong(end);
      if (!isStrict && lastIndexesByTrigram.isEmpty() && !isShared(trigram)) {
        start = end + 1;
        continue;
      }
      sharedCount += !lastIndexesByTrigram.containsKey(trigram) && isShared(trigram) ? 1 : 0;
      lastIndexesByTrigram.put(trigram, end);
      if (isStrict ? Trigrams.isWordEnd(trigram) : isShared(trigram)) {
        stepCounter.accept(end - start);
        maximum = Math.max(maximum, advanceStart(end));
      }
    }
    return maximum;
  }

  /**
   * Moves the start to where the window up to {@code end} is most similar, and returns that
   * similarity.
   */
  private float advanceStart(int end) {
    float best = -1;
    int bestStart = start;
    int distinctCount = lastIndexesByTrigram.size();
    int remainingSharedCount = sharedCount;
    for (int index = start; index <= end; index++) {
      long trigram = trigrams.getLong(index);
      float similarity =
          Trigrams.computeSimilarity(remainingSharedCount, patternTrigrams.length, distinctCount);
      if (similarity > best && (!isStrict || Trigrams.isWordStart(trigram))) {
        best = similarity;
        bestStart = index;
        sharedCount = remainingSharedCount;
      }
      if (lastIndexesByTrigram.get(trigram) == index) {
        distinctCount--;
        remainingSharedCount -= isShared(trigram) ? 1 : 0;
      }
    }
    for (; start < bestStart; start++) {
      lastIndexesByTrigram.remove(trigrams.getLong(start), start);
    }
    return best;
  }

  private boolean isShared(long trigram) {
    return Arrays.binarySearch(patternTrigrams, trigram) >= 0;
  }
}
