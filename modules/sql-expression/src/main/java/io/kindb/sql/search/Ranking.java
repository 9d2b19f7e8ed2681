package io.kindb.sql.search;

import io.kindb.catalog.SqlException;
import io.kindb.catalog.SqlState;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Objects;
import java.util.function.LongConsumer;
import java.util.stream.IntStream;

/**
 * Computes {@code ts_rank} and {@code ts_rank_cd} for one document. Intermediate results have
 * PostgreSQL's precision, so that ties are the same.
 */
public final class Ranking {
  /** The weights of D, C, B and A. */
  public static final List<Double> DEFAULT_WEIGHTS = List.of(0.1, 0.2, 0.4, 1.0);

  private static final double SUM_OF_INVERSE_SQUARES = 1.64493406685;
  private static final float NO_MATCH_RANK = 1e-20f;
  private static final int MAX_RELEVANT_DISTANCE = 100;

  // The bits of the normalization argument.
  private static final int BY_LOG_LENGTH = 1;
  private static final int BY_LENGTH = 2;
  private static final int BY_COVER_DISTANCE = 4;
  private static final int BY_LEXEME_COUNT = 8;
  private static final int BY_LOG_LEXEME_COUNT = 16;
  private static final int BY_RANK_PLUS_ONE = 32;

  private final TsVector vector;
  private final TsQuery query;
  private final float[] weights = new float[DEFAULT_WEIGHTS.size()];
  private final int normalization;
  private final LongConsumer stepCounter;

  /** A negative element of {@code givenWeights} stands for the default. */
  public Ranking(
      List<?> givenWeights,
      TsVector vector,
      TsQuery query,
      int normalization,
      LongConsumer stepCounter) {
    this.vector = vector;
    this.query = query;
    this.normalization = normalization;
    this.stepCounter = stepCounter;
    if (givenWeights.size() < weights.length) {
      throw new SqlException(SqlState.ARRAY_SUBSCRIPT_ERROR, "array of weight is too short");
    }
    if (givenWeights.stream().anyMatch(Objects::isNull)) {
      throw new SqlException(
          SqlState.NULL_VALUE_NOT_ALLOWED, "array of weight must not contain nulls");
    }
    for (int index = 0; index < weights.length; index++) {
      double weight = (Double) givenWeights.get(index);
      if (weight > 1) {
        throw new SqlException(SqlState.INVALID_PARAMETER_VALUE, "weight out of range");
      }
      weights[index] = (float) (weight >= 0 ? weight : DEFAULT_WEIGHTS.get(index));
    }
  }

  /** Implements {@code ts_rank}. */
  public float rankByFrequency() {
    List<TsQuery.Operand> operands = OperandSorter.listDistinctOperands(query, stepCounter);
    if (vector.getLexemeCount() == 0 || operands.isEmpty()) {
      return 0;
    }
    boolean isConjunction =
        query instanceof TsQuery.Binary root
            && root.operator() != TsQuery.Operator.OR
            && operands.size() > 1;
    float rank = isConjunction ? rankPairs(operands) : rankOccurrences(operands);
    rank = hasFlag(BY_LOG_LENGTH) ? (float) (rank / computeLog2(countOccurrences() + 1)) : rank;
    rank /= hasFlag(BY_LENGTH) ? (float) countOccurrences() : 1;
    rank /= hasFlag(BY_LEXEME_COUNT) ? (float) vector.getLexemeCount() : 1;
    rank =
        hasFlag(BY_LOG_LEXEME_COUNT)
            ? (float) (rank / computeLog2(vector.getLexemeCount() + 1))
            : rank;
    return hasFlag(BY_RANK_PLUS_ONE) ? rank / (rank + 1) : rank;
  }

  /** Each further occurrence of a lexeme counts less, but its heaviest one counts in full. */
  private float rankOccurrences(Collection<TsQuery.Operand> operands) {
    float rank = 0;
    for (TsQuery.Operand operand : operands) {
      for (int index : vector.findLexemes(operand)) {
        float sum = 0;
        float maxWeight = -1;
        float maxShare = 0;
        int number = 0;
        for (int occurrence : getOccurrencesOrLast(index)) {
          number++;
          float share = getWeight(occurrence) / (float) (number * number);
          sum += share;
          if (getWeight(occurrence) > maxWeight) {
            maxWeight = getWeight(occurrence);
            maxShare = share;
          }
        }
        stepCounter.accept(number);
        rank = (float) (rank + (maxWeight + sum - maxShare) / SUM_OF_INVERSE_SQUARES);
      }
    }
    return rank / (float) operands.size();
  }

  /**
   * Each pair of occurrences of two operands counts by its closeness. A prefix meets later operands
   * only with its last lexeme.
   */
  private float rankPairs(Collection<TsQuery.Operand> operands) {
    float rank = -1;
    var earlierIndexes = new ArrayList<Integer>();
    for (TsQuery.Operand operand : operands) {
      int[] indexes = vector.findLexemes(operand);
      for (int index : indexes) {
        for (int earlierIndex : earlierIndexes) {
          rank = addPairs(rank, index, earlierIndex);
        }
      }
      if (indexes.length > 0) {
        earlierIndexes.add(indexes[indexes.length - 1]);
      }
    }
    return rank < 0 ? NO_MATCH_RANK : rank;
  }

  private float addPairs(float initialRank, int index, int otherIndex) {
    boolean isStripped =
        vector.getOccurrences(index).length == 0 || vector.getOccurrences(otherIndex).length == 0;
    int[] others = getOccurrencesOrLast(otherIndex);
    float rank = initialRank;
    for (int occurrence : getOccurrencesOrLast(index)) {
      stepCounter.accept(others.length);
      for (int other : others) {
        int distance = Math.abs(TsVector.getPosition(occurrence) - TsVector.getPosition(other));
        if (distance > 0 || isStripped) {
          float closeness =
              distance == 0 || distance > MAX_RELEVANT_DISTANCE
                  ? 1e-30f
                  : (float) (1 / (1.005 + 0.05 * StrictMath.exp(distance / 1.5 - 2)));
          float pairRank = (float) Math.sqrt(getWeight(occurrence) * getWeight(other) * closeness);
          rank = rank < 0 ? pairRank : (float) (1.0 - (1.0 - rank) * (1.0 - pairRank));
        }
      }
    }
    return rank;
  }

  /** Implements {@code ts_rank_cd}. */
  public float rankByCoverDensity() {
    double rank = 0;
    double closenessSum = 0;
    double previousCenter = Double.MAX_VALUE;
    List<List<CoverFinder.Hit>> covers = new CoverFinder(vector, query, stepCounter).findCovers();
    for (List<CoverFinder.Hit> cover : covers) {
      double inverseWeightSum = 0;
      for (CoverFinder.Hit hit : cover) {
        inverseWeightSum += 1.0 / getWeight(hit.occurrence());
      }
      int noiseCount =
          cover.getLast().getPosition() - cover.getFirst().getPosition() - (cover.size() - 1);
      rank +=
          cover.size()
              / inverseWeightSum
              / (1 + (noiseCount >= 0 ? noiseCount : (cover.size() - 1) / 2));
      double center = (cover.getFirst().getPosition() + cover.getLast().getPosition()) / 2.0;
      closenessSum += center > previousCenter ? 1 / (center - previousCenter) : 0;
      previousCenter = center;
    }
    if (covers.isEmpty()) {
      return 0;
    }
    rank /= hasFlag(BY_LOG_LENGTH) ? StrictMath.log(countOccurrences() + 1) : 1;
    rank /= hasFlag(BY_LENGTH) ? countOccurrences() : 1;
    rank /= hasFlag(BY_COVER_DISTANCE) && closenessSum > 0 ? covers.size() / closenessSum : 1;
    rank /= hasFlag(BY_LEXEME_COUNT) ? vector.getLexemeCount() : 1;
    rank /= hasFlag(BY_LOG_LEXEME_COUNT) ? computeLog2(vector.getLexemeCount() + 1) : 1;
    return (float) (hasFlag(BY_RANK_PLUS_ONE) ? rank / (rank + 1) : rank);
  }

  private int[] getOccurrencesOrLast(int index) {
    int[] occurrences = vector.getOccurrences(index);
    return occurrences.length > 0 ? occurrences : new int[] {TsVector.MAX_POSITION};
  }

  private int countOccurrences() {
    return IntStream.range(0, vector.getLexemeCount())
        .map(index -> getOccurrencesOrLast(index).length)
        .sum();
  }

  private float getWeight(int occurrence) {
    return weights[TsVector.getWeight(occurrence)];
  }

  private boolean hasFlag(int flag) {
    return (normalization & flag) != 0;
  }

  private static double computeLog2(int value) {
    return StrictMath.log(value) / StrictMath.log(2);
  }
}
