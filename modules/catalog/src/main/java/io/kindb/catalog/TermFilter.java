package io.kindb.catalog;

import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** A necessary condition on the terms that a matching row has in a GIN index. */
public sealed interface TermFilter {

  /** More parts of a conjunction would cost more reads than they exclude rows. */
  int MAX_CONJUNCT_COUNT = 8;

  /** The row has the term {@code bytes} or, with {@code isPrefix}, one that starts with them. */
  record Term(byte[] bytes, boolean isPrefix) implements TermFilter {}

  /** The row satisfies {@code count} or more of {@code parts}. */
  record AtLeast(int count, List<TermFilter> parts) implements TermFilter {
    public static final TermFilter ALL_ROWS = new AtLeast(0, List.of());
    public static final TermFilter NO_ROWS = new AtLeast(1, List.of());
  }

  static TermFilter requireAll(List<? extends TermFilter> parts) {
    if (parts.contains(AtLeast.NO_ROWS)) {
      return AtLeast.NO_ROWS;
    }
    List<TermFilter> conjuncts =
        parts.stream()
            .<TermFilter>flatMap(
                part ->
                    part instanceof AtLeast all && all.count == all.parts.size()
                        ? all.parts.stream()
                        : Stream.of(part))
            .toList();
    int count = Math.min(conjuncts.size(), MAX_CONJUNCT_COUNT);
    return requireCount(
        count,
        IntStream.range(0, count)
            .mapToObj(index -> conjuncts.get((int) ((long) index * conjuncts.size() / count)))
            .toList());
  }

  static TermFilter requireAny(List<? extends TermFilter> parts) {
    return parts.contains(AtLeast.ALL_ROWS) ? AtLeast.ALL_ROWS : requireCount(1, parts);
  }

  /** None of {@code parts} may be {@link AtLeast#ALL_ROWS}. */
  static TermFilter requireCount(int count, List<? extends TermFilter> parts) {
    if (count <= 0 || count > parts.size()) {
      return count <= 0 ? AtLeast.ALL_ROWS : AtLeast.NO_ROWS;
    }
    return parts.size() == 1 ? parts.getFirst() : new AtLeast(count, List.copyOf(parts));
  }

  default int countTerms() {
    return this instanceof AtLeast node
        ? node.parts.stream().mapToInt(TermFilter::countTerms).sum()
        : 1;
  }
}
