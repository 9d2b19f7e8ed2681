package io.kindb.storage.memory;

import io.kindb.runtime.Bytes;
import io.kindb.storage.DiskReader;
import io.kindb.storage.memory.Page.Kind;
import org.jspecify.annotations.Nullable;

/**
 * What the memory tier knows about one group's keys.
 *
 * <p>Invariant: every record, and every gap that is marked empty, agrees with the store. A write
 * either updates them or makes its key unknown. Forgetting is always safe, so no operation depends
 * on getting memory, and nothing is ever dirty.
 */
final class GroupCache {
  final PageTree tree;

  private final PagePool pool;
  private final AdmissionFilter admissionFilter;

  GroupCache(PagePool pool, AdmissionFilter admissionFilter, byte[] groupPrefix) {
    this.pool = pool;
    this.admissionFilter = admissionFilter;
    tree = new PageTree(pool, groupPrefix);
  }

  /** Returns the value, null if the key is known to be absent, or {@link DiskReader#MISS}. */
  byte @Nullable [] findValue(byte[] key) {
    long keyHash = AdmissionFilter.computeHash(key);
    long hint = pool.getHints().findHint(keyHash);
    if (hint != RecordHints.NO_HINT) {
      boolean isCurrent = pool.matchesHint(hint, key.length);
      Page hinted = pool.getPage(RecordHints.getPageIndex(hint));
      int index = RecordHints.getRecordIndex(hint);
      if (tree.equals(hinted.tree)
          && index < hinted.getCount()
          && hinted.compareKey(index, key, 0) == 0) {
        if (!isCurrent) {
          pool.getHints().putHint(keyHash, hinted, index);
        }
        return readRecord(hinted, index);
      }
    }
    Page page = tree.findPage(key);
    if (page == null) {
      return DiskReader.MISS;
    }
    int found = page.findKey(key);
    if (found < 0) {
      if (!page.isGapEmpty(~found)) {
        return DiskReader.MISS;
      }
      page.markReferenced(~found - 1);
      page.markReferenced(~found);
      return null;
    }
    pool.getHints().putHint(keyHash, page, found);
    return readRecord(page, found);
  }

  private static byte @Nullable [] readRecord(Page page, int index) {
    page.markReferenced(index);
    return switch (page.getKind(index)) {
      case PRESENT -> page.readValue(index);
      case ABSENT -> null;
      case UNKNOWN -> DiskReader.MISS;
    };
  }

  /** Offers a pair that has been read from the store. Returns whether it now has a record. */
  boolean offerPair(byte[] key, byte[] value) {
    return isAdmitted(key) && tryPutPair(key, value);
  }

  /** Offers a record for a key that is not stored, as the bound of an empty gap. */
  boolean offerAbsentKey(byte[] key) {
    return isAdmitted(key) && tree.tryPutRecord(key, Kind.ABSENT, Page.NO_VALUE);
  }

  /** Offers a record for a key that may be stored, as the bound of an empty gap. */
  boolean offerBound(byte[] key) {
    if (hasRecord(key)) {
      return true;
    }
    Kind kind = findValue(key) == null ? Kind.ABSENT : Kind.UNKNOWN;
    return isAdmitted(key) && tree.tryPutRecord(key, kind, Page.NO_VALUE);
  }

  boolean hasRecord(byte[] key) {
    Page page = tree.findPage(key);
    return page != null && page.findKey(key) >= 0;
  }

  /**
   * Records that no key is stored strictly between the two keys. It marks only the gaps that lie
   * wholly between them, so it is right whichever records have been evicted meanwhile.
   */
  void markEmpty(byte[] lowerKey, byte[] upperKey) {
    Page page = tree.findPage(lowerKey);
    if (page == null) {
      return;
    }
    int found = page.findKey(lowerKey);
    int index = (found >= 0 ? found : ~found) + 1;
    if (found < 0 && ~found < page.getCount() && page.compareKey(~found, upperKey, 0) < 0) {
      page.markAbsent(~found);
    }
    for (; ; page = page.next, index = 0) {
      for (; index < page.getCount(); index++) {
        int order = page.compareKey(index, upperKey, 0);
        if (order <= 0) {
          page.setGapEmpty(index, true);
        }
        if (order >= 0) {
          return;
        }
        page.markAbsent(index);
      }
      if (page.next == null || Bytes.ORDER.compare(page.next.lowerKey, upperKey) > 0) {
        return;
      }
      if (index == page.getCount()) {
        page.setGapEmpty(index, true);
      }
    }
  }

  /**
   * Applies a put. A new row is added, since recent rows are the likeliest to be read, but that of
   * a bulk write evicts nothing. An index entry is of use only beside its neighbors.
   */
  void applyPut(byte[] key, byte[] value, boolean isBulk) {
    Page page = tree.findPage(key);
    int found = page == null ? -1 : page.findKey(key);
    boolean isKnown = page != null && (found >= 0 || page.isGapEmpty(~found));
    boolean fits = pool.canHoldRecord(key, value);
    if ((isKnown || (fits && value.length > 0)) && (found >= 0 || !isBulk || pool.hasFreePage())) {
      if ((page != null && fits && tree.tryPutInPage(page, found, key, Kind.PRESENT, value))
          || tryPutPair(key, value)) {
        return;
      }
    }
    if (isKnown) {
      forgetKey(key);
    }
  }

  void applyDelete(byte[] key) {
    Page page = tree.findPage(key);
    int index = page == null ? -1 : page.findKey(key);
    if (page == null || index < 0) {
      return;
    }
    if (page.isGapEmpty(index) == page.isGapEmpty(index + 1)) {
      page.removeRecords(index, index + 1, page.isGapEmpty(index));
      tree.mergeIfSparse(page);
    } else {
      page.markAbsent(index);
    }
  }

  /** Applies the deletion of a range that starts in the group. A null end is the group's. */
  void applyRangeDeletion(byte[] startKey, byte @Nullable [] endKey) {
    Page first = tree.findPage(startKey);
    if (first == null) {
      return;
    }
    int startIndex = first.countKeysBefore(startKey);
    Page page = first;
    while (true) {
      Page next = page.next;
      boolean isLast =
          next == null || (endKey != null && Bytes.ORDER.compare(endKey, next.lowerKey) <= 0);
      int endIndex = isLast && endKey != null ? page.countKeysBefore(endKey) : page.getCount();
      page.removeRecords(
          startIndex, endIndex, page.isGapEmpty(startIndex) && page.isGapEmpty(endIndex));
      if (!page.equals(first) && page.getCount() == 0) {
        tree.mergePages(first, page);
      }
      if (next == null || isLast) {
        break;
      }
      page = next;
      startIndex = 0;
    }
    tree.mergeIfSparse(first);
  }

  /** Once the pool is full, a key must be read twice, so that a large scan evicts nothing. */
  private boolean isAdmitted(byte[] key) {
    return pool.hasFreePage() || admissionFilter.recordMiss(key);
  }

  /** A value that is too large still gets a record, so that the gaps beside it stay known. */
  private boolean tryPutPair(byte[] key, byte[] value) {
    return pool.canHoldRecord(key, value)
        ? tree.tryPutRecord(key, Kind.PRESENT, value)
        : tree.tryPutRecord(key, Kind.UNKNOWN, Page.NO_VALUE);
  }

  private void forgetKey(byte[] key) {
    Page page = tree.findPage(key);
    if (page != null) {
      int found = page.findKey(key);
      int index = found >= 0 ? found : ~found;
      page.removeRecords(index, found >= 0 ? index + 1 : index, false);
    }
  }
}
