package io.kindb.sql.expression;

import io.kindb.sql.type.SqlType;
import io.kindb.sql.type.ValueOrder;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * The hash sets of one statement's long IN lists and {@code = ANY} arrays. Without them, a filter
 * takes the product of the row count and the list's length in comparisons.
 */
public final class CandidateCache {
  /** Shorter lists are searched linearly. */
  static final int MIN_CANDIDATE_COUNT = 32;

  private record Candidates(Object source, Set<Object> hashKeys, boolean hasNull) {}

  private final IdentityHashMap<BoundExpression, Candidates> candidatesByPredicate =
      new IdentityHashMap<>();

  /**
   * Returns whether {@code value} is among the candidates of {@code predicate}, under three-valued
   * logic. They are fetched again whenever {@code source} is a different object than before.
   */
  @SuppressWarnings("ReferenceEquality") // Comparing the contents would cost as much as a search.
  @Nullable Boolean testMembership(
      BoundExpression predicate,
      SqlType type,
      Object value,
      Object source,
      Supplier<List<?>> fetchCandidates) {
    Candidates candidates = candidatesByPredicate.get(predicate);
    if (candidates == null || candidates.source != source) {
      List<?> values = fetchCandidates.get();
      Set<Object> hashKeys =
          values.stream()
              .filter(Objects::nonNull)
              .map(candidate -> ValueOrder.createHashKey(type, candidate))
              .collect(Collectors.toSet());
      candidates = new Candidates(source, hashKeys, values.stream().anyMatch(Objects::isNull));
      candidatesByPredicate.put(predicate, candidates);
    }
    if (candidates.hashKeys.contains(ValueOrder.createHashKey(type, value))) {
      return true;
    }
    return candidates.hasNull ? null : false;
  }
}
