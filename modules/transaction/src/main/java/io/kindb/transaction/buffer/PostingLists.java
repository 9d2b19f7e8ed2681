package io.kindb.transaction.buffer;

import static java.util.Objects.requireNonNull;

import io.kindb.catalog.Keys;
import io.kindb.catalog.TermEntries;
import io.kindb.catalog.TermFilter;
import io.kindb.kvclient.read.KeyCursor;
import io.kindb.kvclient.read.KeyRange;
import io.kindb.kvclient.read.KeyReader;
import io.kindb.runtime.Parallel;
import io.kindb.runtime.Promise;
import io.kindb.runtime.Unit;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The entries of each term of one search, as far as they have been read, and what follows from
 * them. All lists are read at the same pace, so a conjunction costs about as much as its rarest
 * term.
 */
final class PostingLists {
  /** Beyond this, a search streams its lists instead of intersecting them. */
  private static final int MAX_ENTRY_COUNT = 32_768;

  /** Just large enough for a scan of all partitions to ask them at once. */
  private static final int FIRST_PAGE_SIZE = KeyCursor.MAX_UNCERTAIN_KEY_COUNT + 1;

  private static final int MIN_PAGE_SIZE = 16;
  private static final int MAX_CONCURRENT_READ_COUNT = 16;

  /** Reading a row costs about as much as reading this many entries. */
  private static final int ENTRIES_PER_ROW = 4;

  private static final class PostingList {
    final KeyRange range;
    final KeyCursor cursor;
    final List<byte[]> entryKeys = new ArrayList<>();
    boolean isComplete;

    PostingList(KeyReader keys, KeyRange range) {
      this.range = range;
      cursor =
          KeyCursor.open(
              keys,
              new KeyRange(range.startKey(), range.endKey(), false, KeyRange.ENTRIES_ONLY),
              false);
    }
  }

  private final TermFilter query;
  private final boolean hasOneTerm;
  private final IdentityHashMap<TermFilter, PostingList> listsByTerm = new IdentityHashMap<>();
  private final List<PostingList> unfinishedLists = new ArrayList<>();
  private int entryCount;

  PostingLists(
      KeyReader keys, TermFilter query, Function<TermFilter.Term, KeyRange> rangeFunction) {
    hasOneTerm = query instanceof TermFilter.Term term && !term.isPrefix();
    this.query =
        new TermFilter.AtLeast(
            1, List.of(query, new TermFilter.Term(TermEntries.createOverflowTerm(), false)));
    addLists(this.query, term -> new PostingList(keys, rangeFunction.apply(term)));
  }

  private void addLists(TermFilter node, Function<TermFilter.Term, PostingList> factory) {
    switch (node) {
      case TermFilter.Term term -> {
        unfinishedLists.add(factory.apply(term));
        listsByTerm.put(term, unfinishedLists.getLast());
      }
      case TermFilter.AtLeast parent -> parent.parts().forEach(part -> addLists(part, factory));
    }
  }

  /** Yields one entry of each row that may match, or nothing if the lists are too long for that. */
  Promise<Optional<Collection<byte[]>>> findCandidates() {
    int pageSize =
        Math.clamp(
            (MAX_ENTRY_COUNT - entryCount) / unfinishedLists.size(),
            MIN_PAGE_SIZE,
            entryCount == 0 ? FIRST_PAGE_SIZE : KeyCursor.MAX_PAGE_SIZE);
    return Parallel.forEach(
            List.copyOf(unfinishedLists),
            MAX_CONCURRENT_READ_COUNT,
            list -> readPage(list, pageSize))
        .then(
            _ -> {
              unfinishedLists.removeIf(list -> list.isComplete);
              Map<ByteBuffer, byte[]> candidates = intersectLists(query);
              boolean isFinal =
                  unfinishedLists.isEmpty()
                      || entryCount >= MAX_ENTRY_COUNT
                      || (hasOneTerm && entryCount >= FIRST_PAGE_SIZE)
                      || (candidates != null
                          && ENTRIES_PER_ROW * candidates.size()
                              <= unfinishedLists.stream()
                                  .mapToInt(list -> list.entryKeys.size())
                                  .sum());
              return isFinal
                  ? Promise.of(Optional.ofNullable(candidates).map(Map::values))
                  : findCandidates();
            });
  }

  private Promise<Unit> readPage(PostingList list, int pageSize) {
    return list.cursor
        .fetchKeys(pageSize)
        .map(
            page -> {
              page.forEach(item -> list.entryKeys.add(item.key()));
              entryCount += page.size();
              list.isComplete = page.isEmpty() || list.cursor.isExhausted();
              return Unit.VALUE;
            });
  }

  /** Returns entries by their suffixes, or null if a row may match that is in no complete list. */
  private @Nullable Map<ByteBuffer, byte[]> intersectLists(TermFilter node) {
    if (!isDetermined(node)) {
      return null;
    }
    var entriesBySuffix = new LinkedHashMap<ByteBuffer, byte[]>();
    if (!(node instanceof TermFilter.AtLeast(int count, List<TermFilter> parts))) {
      getList(node).entryKeys.forEach(key -> entriesBySuffix.put(Keys.getEntrySuffix(key), key));
      return entriesBySuffix;
    }
    var matchCounts = new HashMap<ByteBuffer, Integer>();
    List<TermFilter> knownParts = parts.stream().filter(this::isDetermined).toList();
    int requiredCount = count - (parts.size() - knownParts.size());
    for (TermFilter part : knownParts) {
      requireNonNull(intersectLists(part))
          .forEach(
              (suffix, key) -> {
                if (requiredCount == 1
                    || matchCounts.merge(suffix, 1, Integer::sum) == requiredCount) {
                  entriesBySuffix.put(suffix, key);
                }
              });
    }
    return entriesBySuffix;
  }

  private boolean isDetermined(TermFilter node) {
    return node instanceof TermFilter.AtLeast(int count, List<TermFilter> parts)
        ? parts.stream().filter(part -> !isDetermined(part)).count() < count
        : getList(node).isComplete;
  }

  /**
   * Returns ranges among which every matching row has an entry, the shortest as far as is known.
   */
  List<KeyRange> listCoveringRanges() {
    return listCover(query).stream().map(list -> list.range).toList();
  }

  private List<PostingList> listCover(TermFilter node) {
    if (!(node instanceof TermFilter.AtLeast(int count, List<TermFilter> parts))) {
      PostingList list = getList(node);
      return list.isComplete && list.entryKeys.isEmpty() ? List.of() : List.of(list);
    }
    return parts.stream()
        .map(this::listCover)
        .sorted(
            Comparator.comparingLong(
                cover ->
                    cover.stream()
                        .mapToLong(
                            list -> list.isComplete ? list.entryKeys.size() : MAX_ENTRY_COUNT)
                        .sum()))
        .limit(parts.size() - count + 1)
        .flatMap(List::stream)
        .toList();
  }

  private PostingList getList(TermFilter term) {
    return requireNonNull(listsByTerm.get(term));
  }
}
