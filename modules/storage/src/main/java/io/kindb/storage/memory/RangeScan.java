package io.kindb.storage.memory;

import io.kindb.runtime.Bytes;
import io.kindb.storage.StorageReader;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * One scan, whose range shrinks as it passes pairs to its visitor. It reads the memory tier as far
 * as that knows the range, and the rest from the store.
 */
final class RangeScan implements StorageReader.Visitor {
  final boolean descending;

  private final StorageReader.Visitor visitor;
  private final byte[] startKey;
  private final byte[] endKey;
  private byte @Nullable [] lastKey;
  private boolean stopped;

  RangeScan(byte[] startKey, byte[] endKey, boolean descending, StorageReader.Visitor visitor) {
    this.startKey = startKey;
    this.endKey = endKey;
    this.descending = descending;
    this.visitor = visitor;
  }

  /** Returns the start of the range that has not been visited. */
  byte[] getStartKey() {
    return descending || lastKey == null ? startKey : Bytes.computeSuccessor(lastKey);
  }

  /** Returns the end of the range that has not been visited. */
  byte[] getEndKey() {
    return descending && lastKey != null ? lastKey : endKey;
  }

  /** Identifies the scan by its whole range. */
  long computeHash() {
    long hash = 31 * AdmissionFilter.computeHash(startKey) + AdmissionFilter.computeHash(endKey);
    return descending ? ~hash : hash;
  }

  boolean isStopped() {
    return stopped;
  }

  @Override
  public boolean visit(byte[] key, byte[] value) {
    lastKey = key;
    stopped = !visitor.visit(key, value);
    return !stopped;
  }

  @Override
  public int getRemainingCount() {
    return visitor.getRemainingCount();
  }

  /** Visits the pairs up to the first unknown key. Returns whether the scan is complete. */
  boolean visitTier(PageTree tree) {
    Page page = tree.findPage(descending ? endKey : startKey);
    return page != null && (descending ? visitDescending(page) : visitAscending(page));
  }

  private boolean visitAscending(Page firstPage) {
    int found = firstPage.findKey(startKey);
    int index = found >= 0 ? found : ~found;
    if (found < 0) {
      if (!firstPage.isGapEmpty(index)) {
        return false;
      }
      firstPage.markReferenced(index - 1);
    }
    for (Page page = firstPage; ; index = 0) {
      Page next = page.next;
      boolean isLastPage = next == null || Bytes.ORDER.compare(endKey, next.lowerKey) <= 0;
      int endIndex = isLastPage ? page.countKeysBefore(endKey) : page.getCount();
      for (; index < endIndex; index++) {
        if (!visitRecord(page, index) || !page.isGapEmpty(index + 1)) {
          return stopped;
        }
      }
      if (next == null || isLastPage) {
        page.markReferenced(endIndex);
        return true;
      }
      page = next;
      if (!page.isGapEmpty(0)) {
        return false;
      }
    }
  }

  private boolean visitDescending(Page lastPage) {
    Page page =
        lastPage.previous != null && Arrays.equals(lastPage.lowerKey, endKey)
            ? lastPage.previous
            : lastPage;
    int index = page.countKeysBefore(endKey);
    page.markReferenced(index);
    while (true) {
      Page previous = page.previous;
      boolean isFirstPage = previous == null || Bytes.ORDER.compare(startKey, page.lowerKey) >= 0;
      int found = isFirstPage ? page.findKey(startKey) : ~0;
      for (int startIndex = found >= 0 ? found : ~found; index > startIndex; index--) {
        if (!page.isGapEmpty(index) || !visitRecord(page, index - 1)) {
          return stopped;
        }
      }
      if (found < 0 && !page.isGapEmpty(index)) {
        return false;
      }
      if (previous == null || isFirstPage) {
        page.markReferenced(found < 0 ? index - 1 : index);
        return true;
      }
      page = previous;
      index = page.getCount();
    }
  }

  /** Returns false if the key is unknown, or the visitor has stopped. */
  private boolean visitRecord(Page page, int index) {
    page.markReferenced(index);
    return switch (page.getKind(index)) {
      case PRESENT -> visit(page.readKey(index), page.readValue(index));
      case ABSENT -> true;
      case UNKNOWN -> false;
    };
  }
}
