package io.kindb.catalog;

import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** A necessary condition on the terms that a matching row has in a GIN index. */
public sealed interface TermQuery {
  TermQuery ALL_ROWS = new AtLeast(0, List.of());
  TermQuery NO_ROWS = new AtLeast(1, List.of());

  /** More parts of a conjunction would cost more reads than they exclude rows. */
  int MAX_CONJUNCT_COUNT = 8;

  /** The row has the term {@code bytes} or, with {@code isPrefix}, one that starts with them. */
  record Term(byte[] bytes, boolean isPrefix) implements TermQuery {}

  /** The row satisfies {@code count} or more of {@code parts}. */
  record AtLeast(int count, List<TermQuery> parts) implements TermQuery {}

  static TermQuery requireAll(List<? extends TermQuery> parts) {
    if (parts.contains(NO_ROWS)) {
      return NO_ROWS;
    }
    List<TermQuery> conjuncts =
        parts.stream()
            .<TermQuery>flatMap(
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

  static TermQuery requireAny(List<? extends TermQuery> parts) {
    return parts.contains(ALL_ROWS) ? ALL_ROWS : requireCount(1, parts);
  }

  /** None of {@code parts} may be {@link #ALL_ROWS}. */
  static TermQuery requireCount(int count, List<? extends TermQuery> parts) {
    if (count <= 0 || count > parts.size()) {
      return count <= 0 ? ALL_ROWS : NO_ROWS;
    }
    return parts.size() == 1 ? parts.getFirst() : new AtLeast(count, List.copyOf(parts));
  }

  default int countTerms() {
    return this instanceof AtLeast node
        ? node.parts.stream().mapToInt(TermQuery::countTerms).sum()
        : 1;
  }
}
