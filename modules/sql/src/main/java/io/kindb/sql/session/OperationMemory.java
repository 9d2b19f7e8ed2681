package io.kindb.sql.session;

import io.kindb.catalog.MemoryRefusals;
import io.kindb.runtime.ConnectionAccount;
import io.kindb.runtime.MemoryAccount;
import io.kindb.runtime.MemoryUse;
import java.util.ArrayList;
import java.util.List;

/** The memory of a session's current operation: its syntax trees, plans and fixed state. */
final class OperationMemory {
  /** The measured heap of an UPDATE of one row that waits for a lock. */
  private static final int FIXED_BYTES = 12 << 10;

  /** The measured heap of a running statement is 145 to 260 bytes for each of its constants. */
  private static final long BYTES_PER_NODE = 240;

  private static final long BYTES_PER_ARRAY_ELEMENT = 32;

  /** The trees and plans of one text. Of the sessions that share them, the first counts them. */
  static final class TreeSize {
    private final long byteCount;
    private boolean isCounted;

    TreeSize(String sql, int nodeCount) {
      byteCount =
          sql.length() + BYTES_PER_NODE * nodeCount + BYTES_PER_ARRAY_ELEMENT * countElements(sql);
    }

    /** Counts the commas of the literals that may be arrays. */
    private static long countElements(String sql) {
      long commaCount = 0;
      for (int index = sql.indexOf("'{"); index >= 0; index = sql.indexOf("'{", index)) {
        for (index++; index < sql.length() && !sql.startsWith("}'", index); index++) {
          commaCount += sql.charAt(index) == ',' ? 1 : 0;
        }
      }
      return commaCount;
    }
  }

  private final MemoryAccount fixedMemory;
  private final MemoryAccount treeMemory;
  private final List<TreeSize> countedTrees = new ArrayList<>(1);

  OperationMemory(ConnectionAccount connection) {
    fixedMemory = connection.openAccount(MemoryUse.SYNTAX_TREES);
    treeMemory = connection.openAccount(MemoryUse.SYNTAX_TREES);
  }

  void setRunning(boolean isRunning) {
    fixedMemory.forceResize(isRunning ? FIXED_BYTES : 0);
  }

  /** Counts the text of {@code statement} until {@link #releaseTrees}, or throws. */
  void reserveTree(CachedStatement statement) {
    TreeSize tree = statement.getTreeSize();
    if (!tree.isCounted) {
      MemoryRefusals.addOrRefuse(treeMemory, tree.byteCount);
      tree.isCounted = true;
      countedTrees.add(tree);
    }
  }

  /**
   * Counts the values that one execution passes to a shared template, until {@link #releaseTrees}.
   * Throws if they are refused.
   */
  void reserveLiterals(int literalCount) {
    MemoryRefusals.addOrRefuse(treeMemory, BYTES_PER_NODE * literalCount);
  }

  long getTreeBytes() {
    return treeMemory.getSizeBytes();
  }

  void releaseTrees() {
    while (!countedTrees.isEmpty()) {
      countedTrees.removeLast().isCounted = false;
    }
    treeMemory.forceResize(0);
  }
}
