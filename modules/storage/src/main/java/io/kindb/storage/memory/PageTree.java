package io.kindb.storage.memory;

import io.kindb.storage.Storage;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** The pages of one group, in key order. It splits and merges them as their records change. */
final class PageTree {
  private final PagePool pool;
  private final byte[] groupPrefix;
  private final PageDirectory directory = new PageDirectory();

  PageTree(PagePool pool, byte[] groupPrefix) {
    this.pool = pool;
    this.groupPrefix = groupPrefix;
  }

  /** Returns null if the tree has no page. The result is valid until the pool's next eviction. */
  @Nullable Page findPage(byte[] key) {
    return directory.findPage(key);
  }

  /** Adds or replaces a record, and evicts others if necessary. Returns false if it has not. */
  boolean tryPutRecord(byte[] key, Page.Kind kind, byte[] value) {
    if (!pool.canHoldRecord(key, value)) {
      return false;
    }
    for (boolean hasEvicted = false; ; ) {
      Page page = findPage(key);
      if (page != null && tryPutInPage(page, page.findKey(key), key, kind, value)) {
        return true;
      }
      Page added = pool.allocatePage(this);
      if (added != null) {
        addPage(added, page, key);
      } else if (hasEvicted) {
        return false;
      } else {
        pool.reclaimPage();
        hasEvicted = true;
      }
    }
  }

  /** As {@link Page#tryPutRecord}. A row also gets a hint; an index entry is read only by scans. */
  boolean tryPutInPage(Page page, int found, byte[] key, Page.Kind kind, byte[] value) {
    boolean isPut = page.tryPutRecord(found, key, kind, value);
    if (isPut && value.length > 0) {
      pool.getHints().putHint(AdmissionFilter.computeHash(key), page, found >= 0 ? found : ~found);
    }
    return isPut;
  }

  /** Is called for each page in turn while the pool is full. */
  void evictRecords(Page page) {
    page.evictRecords();
    if (page.getCount() == 0 && page.previous == null && page.next == null) {
      directory.removePage(page);
      pool.releasePage(page);
    } else {
      mergeWithNeighbor(page, pool.getPageBytes() * 15 / 16);
    }
  }

  /** Merges {@code page} if deletions have left it nearly empty. It may be free afterwards. */
  void mergeIfSparse(Page page) {
    if (page.getUsedBytes() < pool.getPageBytes() / 4) {
      mergeWithNeighbor(page, pool.getPageBytes() * 3 / 4);
    }
  }

  /** Moves the records of {@code right} to {@code left}, which precedes it, and frees it. */
  void mergePages(Page left, Page right) {
    linkPages(left, right.next);
    left.absorbPage(right);
    directory.removePage(right);
    pool.releasePage(right);
  }

  /** Frees all pages. The tree must not be used afterwards. */
  void releasePages() {
    for (Page page = findPage(groupPrefix); page != null; ) {
      Page next = page.next;
      pool.releasePage(page);
      page = next;
    }
  }

  private void mergeWithNeighbor(Page page, int maxBytes) {
    if (page.previous != null && canMerge(page.previous, page, maxBytes)) {
      mergePages(page.previous, page);
    } else if (page.next != null && canMerge(page, page.next, maxBytes)) {
      mergePages(page, page.next);
    }
  }

  private static boolean canMerge(Page left, Page right, int maxBytes) {
    return left.getCount() == 0
        || right.getCount() == 0
        || left.getUsedBytes() + right.getUsedBytes() <= maxBytes;
  }

  /** {@code full} is the page that has no room for {@code key}, or null in an empty tree. */
  private void addPage(Page added, @Nullable Page full, byte[] key) {
    if (full == null) {
      added.lowerKey = groupPrefix;
      linkPages(added, null);
    } else {
      full.splitInto(added, key);
      linkPages(added, full.next);
      linkPages(full, added);
    }
    directory.addPage(added);
  }

  private static void linkPages(Page left, @Nullable Page right) {
    left.next = right;
    if (right == null) {
      left.setPrefixLength(Storage.GROUP_ID_LENGTH);
    } else {
      right.previous = left;
      left.setPrefixLength(Arrays.mismatch(left.lowerKey, right.lowerKey));
    }
  }
}
