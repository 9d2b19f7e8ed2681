package io.kindb.sql.search;

import java.util.BitSet;
import java.util.Objects;
import java.util.function.Function;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/** Evaluates a query over the positions of its operands in one document. */
public record QueryMatcher(Function<TsQuery.Operand, @Nullable BitSet> positionSource) {
  /**
   * Where a part of a phrase matches.
   *
   * @param ends the last position of each match or, if {@code isComplement}, those at which none
   *     ends
   * @param width the distance from a match's first position to its last
   */
  private record Matches(BitSet ends, boolean isComplement, int width) {
    static final Matches NONE = new Matches(new BitSet(), false, 0);

    boolean isEmpty() {
      return !isComplement && ends.isEmpty();
    }
  }

  /** Implements {@code @@}. */
  public static boolean matchesVector(TsVector vector, TsQuery query, LongConsumer stepCounter) {
    return new QueryMatcher(operand -> findPositions(vector, operand, stepCounter))
        .matchesQuery(query);
  }

  /**
   * Returns null if a matching lexeme is stripped. It then has every weight, and no known position.
   */
  private static @Nullable BitSet findPositions(
      TsVector vector, TsQuery.Operand operand, LongConsumer stepCounter) {
    var positions = new BitSet();
    for (int index : vector.findLexemes(operand)) {
      int[] occurrences = vector.getOccurrences(index);
      stepCounter.accept(occurrences.length);
      if (occurrences.length == 0) {
        return null;
      }
      for (int occurrence : occurrences) {
        if (operand.acceptsOccurrence(occurrence)) {
          positions.set(TsVector.getPosition(occurrence));
        }
      }
    }
    return positions;
  }

  boolean matchesQuery(TsQuery query) {
    return switch (query) {
      case TsQuery.Empty _ -> false;
      case TsQuery.Operand operand -> {
        BitSet positions = positionSource.apply(operand);
        yield positions == null || !positions.isEmpty();
      }
      case TsQuery.Not not -> !matchesQuery(not.operand());
      case TsQuery.Binary binary ->
          switch (binary.operator()) {
            case AND -> matchesQuery(binary.left()) && matchesQuery(binary.right());
            case OR -> matchesQuery(binary.left()) || matchesQuery(binary.right());
            case PHRASE -> !Objects.requireNonNullElse(findMatches(binary), Matches.NONE).isEmpty();
          };
    };
  }

  /** Returns null if the result depends on unknown positions. */
  private @Nullable Matches findMatches(TsQuery query) {
    return switch (query) {
      case TsQuery.Empty _ -> Matches.NONE;
      case TsQuery.Operand operand -> {
        BitSet positions = positionSource.apply(operand);
        yield positions == null ? null : new Matches(positions, false, 0);
      }
      case TsQuery.Not not -> {
        Matches matches = findMatches(not.operand());
        yield matches == null
            ? null
            : new Matches(matches.ends, !matches.isComplement, matches.width);
      }
      case TsQuery.Binary binary ->
          combineMatches(binary, findMatches(binary.left()), findMatches(binary.right()));
    };
  }

  /** The operands of AND and OR are aligned at their first positions. */
  private static @Nullable Matches combineMatches(
      TsQuery.Binary node, @Nullable Matches left, @Nullable Matches right) {
    boolean isUnion = node.operator() == TsQuery.Operator.OR;
    boolean lacksLeft = left != null && left.isEmpty();
    boolean lacksRight = right != null && right.isEmpty();
    if (isUnion ? lacksLeft && lacksRight : lacksLeft || lacksRight) {
      return Matches.NONE;
    }
    if (left == null || right == null) {
      return null;
    }
    int leftWidth = lacksLeft ? 0 : left.width;
    int rightWidth = lacksRight ? 0 : right.width;
    boolean isPhrase = node.operator() == TsQuery.Operator.PHRASE;
    int width =
        isPhrase ? leftWidth + node.distance() + rightWidth : Math.max(leftWidth, rightWidth);
    BitSet leftEnds = shiftPositions(left.ends, width - leftWidth);
    BitSet rightEnds = shiftPositions(right.ends, isPhrase ? 0 : width - rightWidth);
    // A union is the complement of the intersection of the complements.
    boolean excludesLeft = left.isComplement != isUnion;
    boolean excludesRight = right.isComplement != isUnion;
    if (excludesLeft && excludesRight) {
      leftEnds.or(rightEnds);
    } else if (excludesLeft) {
      rightEnds.andNot(leftEnds);
      leftEnds = rightEnds;
    } else if (excludesRight) {
      leftEnds.andNot(rightEnds);
    } else {
      leftEnds.and(rightEnds);
    }
    return new Matches(leftEnds, (excludesLeft && excludesRight) != isUnion, width);
  }

  /** Positions far beyond the last possible one cannot matter, and would take memory. */
  private static BitSet shiftPositions(BitSet positions, int distance) {
    var shifted = new BitSet();
    for (int position = positions.nextSetBit(0);
        position >= 0 && position + distance <= 2 * TsQuery.MAX_DISTANCE;
        position = positions.nextSetBit(position + 1)) {
      shifted.set(position + distance);
    }
    return shifted;
  }
}
