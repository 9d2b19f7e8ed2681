package io.kindb.transaction.execution;

import io.kindb.catalog.TableSchema;
import io.kindb.transaction.constraint.DeleteTree;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;

/**
 * Decides which deletes of one event loop first search their {@link DeleteTree}. A search that
 * finds no descendant, or too many, only adds round trips. So each table has a score, which rises
 * with each useful search and falls with each other one. A refused delete leaves it unchanged,
 * since it says nothing about the trees of those that succeed.
 */
public final class TreeDeletePolicy {
  private static final int MAX_RUNNING_COUNT = 32;

  /**
   * Up to this size one commit is two to four times as fast as steps
   * (journal/design/tree-deletes.md).
   */
  private static final int LARGE_ENTRY_COUNT = 8_192;

  /** A search beside this many others has the small limit. */
  private static final int MAX_LARGE_SEARCH_COUNT = 4;

  private static final int SMALL_ENTRY_COUNT = 2_048;
  private static final int MAX_SCORE = 16;
  private static final int MIN_SCORE = -4;
  private static final int GAIN = 2;

  /** A table with the lowest score is still searched once in this many deletes. */
  private static final int SAMPLING_INTERVAL = 16;

  private static final int MAX_TABLE_COUNT = 4_096;

  private final Int2IntOpenHashMap scoresByTableId = new Int2IntOpenHashMap();
  private int skippedCount;
  private int runningCount;

  /**
   * If it returns true, {@link #finishSearch} must follow.
   *
   * @param isLarge whether the cascade is known to be large or deep, so that the score is
   *     irrelevant
   */
  boolean tryStartSearch(TableSchema table, boolean isLarge) {
    if (runningCount == MAX_RUNNING_COUNT
        || !DeleteTree.hasRemoteGrandchildren(table)
        || (!isLarge
            && scoresByTableId.get(table.getId()) == MIN_SCORE
            && ++skippedCount % SAMPLING_INTERVAL != 0)) {
      return false;
    }
    runningCount++;
    return true;
  }

  /** Returns the most entries of the search that {@link #tryStartSearch} has just allowed. */
  int getMaxEntryCount() {
    return runningCount <= MAX_LARGE_SEARCH_COUNT ? LARGE_ENTRY_COUNT : SMALL_ENTRY_COUNT;
  }

  void finishSearch(TableSchema table, DeleteTree tree, boolean isDeleted) {
    runningCount--;
    tree.close();
    if (tree.hasBlockingEntry()) {
      return;
    }
    if (scoresByTableId.size() > MAX_TABLE_COUNT) {
      scoresByTableId.clear();
    }
    int score =
        scoresByTableId.get(table.getId()) + (isDeleted && tree.hasDescendants() ? GAIN : -1);
    scoresByTableId.put(table.getId(), Math.clamp(score, MIN_SCORE, MAX_SCORE));
  }
}
