package io.kindb.storage.memory;

import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/**
 * A fixed number of pages, whose memory is allocated as they are first used. When none is free, the
 * CLOCK algorithm evicts single records until two neighboring pages can merge.
 */
final class PagePool {
  private static final int MIN_PAGE_BYTES = 256;
  private static final int MAX_PAGE_BYTES = 4 << 10;
  private static final int MIN_PAGE_COUNT = 8;
  private static final int PREFERRED_PAGE_COUNT = 64;
  private static final int PAGES_PER_CHUNK = 1 << 10;

  /** Bounds the time of one allocation. A record that gets no page is simply not cached. */
  private static final int MAX_SWEPT_PAGE_COUNT = 32;

  private final IntFunction<ByteBuffer> allocator;
  private final int pageBytes;
  private final int maxPageCount;
  private final byte[] scratch;
  private final RecordHints hints = new RecordHints();
  private final List<Page> pages = new ArrayList<>();
  private final List<ByteBuffer> chunks = new ArrayList<>();
  private final ArrayDeque<Page> freePages = new ArrayDeque<>();
  private int usedCount;
  private int clockIndex;

  PagePool(long capacityBytes, IntFunction<ByteBuffer> allocator) {
    this.allocator = allocator;
    pageBytes =
        Integer.highestOneBit(
            Math.clamp(capacityBytes / PREFERRED_PAGE_COUNT, MIN_PAGE_BYTES, MAX_PAGE_BYTES));
    maxPageCount = Math.clamp(capacityBytes / pageBytes, MIN_PAGE_COUNT, Integer.MAX_VALUE);
    scratch = new byte[pageBytes];
  }

  int getPageBytes() {
    return pageBytes;
  }

  RecordHints getHints() {
    return hints;
  }

  Page getPage(int poolIndex) {
    return pages.get(poolIndex);
  }

  /** See {@link Page#matchesHint}. */
  boolean matchesHint(long hint, int keyLength) {
    int pageIndex = RecordHints.getPageIndex(hint);
    return Page.matchesHint(
        chunks.get(pageIndex / PAGES_PER_CHUNK),
        pageIndex % PAGES_PER_CHUNK * pageBytes,
        hint,
        keyLength);
  }

  boolean hasFreePage() {
    return usedCount < maxPageCount;
  }

  long getUsedBytes() {
    return (long) usedCount * pageBytes;
  }

  long getCapacityBytes() {
    return (long) maxPageCount * pageBytes;
  }

  /** Returns whether a record fits. Any two that do so fit in one page. */
  boolean canHoldRecord(byte[] key, byte[] value) {
    return Page.computeRecordBytes(key, value) <= pageBytes / 2;
  }

  /** Returns a cleared page, or null if none is free. */
  @Nullable Page allocatePage(PageTree tree) {
    if (!hasFreePage()) {
      return null;
    }
    if (freePages.isEmpty()) {
      addChunk();
    }
    usedCount++;
    Page page = freePages.removeFirst();
    page.clear();
    page.tree = tree;
    return page;
  }

  void releasePage(Page page) {
    usedCount--;
    page.tree = null;
    page.previous = null;
    page.next = null;
    freePages.addFirst(page);
  }

  /** Tries to free a page if there is none. It may change any page of any tree. */
  void reclaimPage() {
    for (int count = 0; count < MAX_SWEPT_PAGE_COUNT && !hasFreePage(); count++) {
      clockIndex = (clockIndex + 1) % pages.size();
      Page page = pages.get(clockIndex);
      if (page.tree != null) {
        page.tree.evictRecords(page);
      }
    }
  }

  private void addChunk() {
    int pageCount = Math.min(PAGES_PER_CHUNK, maxPageCount - pages.size());
    ByteBuffer chunk = allocator.apply(pageCount * pageBytes);
    chunks.add(chunk);
    for (int index = 0; index < pageCount; index++) {
      pages.add(new Page(pages.size(), chunk, index * pageBytes, scratch));
      freePages.add(pages.getLast());
    }
    hints.ensureCapacity(pages.size());
  }
}
