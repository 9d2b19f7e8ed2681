package io.kindb.sql.expression;

import static java.util.Objects.requireNonNull;

import io.kindb.catalog.HeapSizes;
import io.kindb.sql.type.SqlType;
import io.kindb.sql.type.ValueOrder;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Set;
import java.util.function.ObjLongConsumer;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The hash sets of one statement's long IN lists and {@code = ANY} arrays. Without them, a filter
 * takes the product of the row count and the list's length in comparisons.
 */
public final class CandidateCache {
  /** Shorter lists are searched linearly. */
  static final int MIN_CANDIDATE_COUNT = 32;

  private static final long ENTRY_BYTES = 36;
  private static final long RESERVATION_STEP_BYTES = 16 << 10;

  private record Candidates(
      Object source, Set<Object> hashKeys, List<Object> distinctValues, boolean hasNull) {}

  private final IdentityHashMap<Object, Candidates> candidatesByPredicate = new IdentityHashMap<>();
  private final ObjLongConsumer<Object> sizeListener;

  /** {@code sizeListener} receives a predicate and the bytes of its set, and may refuse them. */
  public CandidateCache(ObjLongConsumer<Object> sizeListener) {
    this.sizeListener = sizeListener;
  }

  /** Returns {@code values} without nulls and duplicates. Calls with one list share the result. */
  public List<Object> listDistinctValues(
      Object predicate, SqlType type, List<?> values, EvaluationContext context) {
    if (values.size() >= MIN_CANDIDATE_COUNT
        && !isCached(predicate, values)
        && areDistinctIntegers(values)) {
      // A list of ids is its own result, which takes no memory.
      ValueLimits.recordOperands(values.size(), context);
      sizeListener.accept(predicate, 0);
      candidatesByPredicate.put(
          predicate, new Candidates(values, Set.of(), Collections.unmodifiableList(values), false));
    }
    return getCandidates(predicate, type, values, () -> values, false, context).distinctValues;
  }

  /**
   * Returns whether {@code value} is among the candidates of {@code predicate}, under three-valued
   * logic. They are fetched again whenever {@code source} is a different object than before.
   *
   * @param computed true if no other holder counts the memory of the candidates
   */
  @Nullable Boolean testMembership(
      BoundExpression predicate,
      SqlType type,
      Object value,
      Object source,
      Supplier<Iterable<?>> fetchCandidates,
      boolean computed,
      EvaluationContext context) {
    Candidates candidates =
        getCandidates(predicate, type, source, fetchCandidates, computed, context);
    if (candidates.hashKeys.contains(ValueOrder.createHashKey(type, value))) {
      return true;
    }
    return candidates.hasNull ? null : false;
  }

  private static boolean areDistinctIntegers(List<?> values) {
    if (!values.stream().allMatch(Long.class::isInstance)) {
      return false;
    }
    long[] numbers = values.stream().mapToLong(Long.class::cast).toArray();
    Arrays.sort(numbers);
    return IntStream.range(1, numbers.length)
        .noneMatch(index -> numbers[index - 1] == numbers[index]);
  }

  @SuppressWarnings("ReferenceEquality") // Comparing the contents would cost as much as a search.
  private boolean isCached(Object predicate, Object source) {
    Candidates candidates = candidatesByPredicate.get(predicate);
    return candidates != null && candidates.source == source;
  }

  @SuppressWarnings("ReferenceEquality") // Most values are their own hash keys.
  private Candidates getCandidates(
      Object predicate,
      SqlType type,
      Object source,
      Supplier<Iterable<?>> fetchCandidates,
      boolean computed,
      EvaluationContext context) {
    if (isCached(predicate, source)) {
      return requireNonNull(candidatesByPredicate.get(predicate));
    }
    candidatesByPredicate.remove(predicate);
    var hashKeys = new HashSet<Object>();
    var distinctValues = new ArrayList<Object>();
    boolean hasNull = false;
    long byteCount = 0;
    long reservedBytes = 0;
    try {
      for (Object value : fetchCandidates.get()) {
        if (value == null) {
          hasNull = true;
          continue;
        }
        Object key = ValueOrder.createHashKey(type, value);
        byteCount += computed ? HeapSizes.estimateValueBytes(value) : 0;
        if (hashKeys.add(key)) {
          distinctValues.add(value);
          byteCount += ENTRY_BYTES + (key == value ? 0 : HeapSizes.estimateValueBytes(key));
        }
        if (byteCount >= reservedBytes + RESERVATION_STEP_BYTES) {
          sizeListener.accept(predicate, byteCount);
          reservedBytes = byteCount;
        }
      }
      context.recordWork(byteCount);
      var candidates = new Candidates(source, hashKeys, distinctValues, hasNull);
      candidatesByPredicate.put(predicate, candidates);
      return candidates;
    } finally {
      sizeListener.accept(
          predicate, candidatesByPredicate.containsKey(predicate) ? reservedBytes : 0);
    }
  }
}
