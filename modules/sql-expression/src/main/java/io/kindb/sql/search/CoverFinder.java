package io.kindb.sql.search;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.TreeMap;
import java.util.function.LongConsumer;

/** Finds the <em>covers</em> of a query: the shortest stretches of a document that satisfy it. */
final class CoverFinder {
  /** An occurrence of a lexeme, with the operands that accept it. */
  record Hit(int occurrence, List<TsQuery.Operand> operands) {
    int getPosition() {
      return TsVector.getPosition(occurrence);
    }
  }

  private final TsQuery query;
  private final LongConsumer stepCounter;
  private final int nodeCount;
  private final List<Hit> hits;

  CoverFinder(TsVector vector, TsQuery query, LongConsumer stepCounter) {
    this.query = query;
    this.stepCounter = stepCounter;
    nodeCount = query.listNodes().size();
    var hitsByOrder = new TreeMap<Long, Hit>();
    for (TsQuery.Operand operand : query.listOperands()) {
      for (int index : vector.findLexemes(operand)) {
        for (int occurrence : vector.getOccurrences(index)) {
          stepCounter.accept(Long.BYTES);
          if (operand.acceptsOccurrence(occurrence)) {
            long order =
                (4L * TsVector.getPosition(occurrence) + TsVector.getWeight(occurrence))
                        << Integer.SIZE
                    | index;
            hitsByOrder
                .computeIfAbsent(order, _ -> new Hit(occurrence, new ArrayList<>(1)))
                .operands
                .add(operand);
          }
        }
      }
    }
    hits = List.copyOf(hitsByOrder.values());
  }

  /** Returns the hits of each cover, in the order of their starts. */
  List<List<Hit>> findCovers() {
    var covers = new ArrayList<List<Hit>>();
    for (int start = 0; start < hits.size(); start++) {
      int last = findSatisfyingHit(start, hits.size(), 1);
      if (last < 0) {
        break;
      }
      int first = findSatisfyingHit(last, start - 1, -1);
      if (first >= 0) {
        covers.add(hits.subList(first, last + 1));
        start = first;
      }
    }
    return covers;
  }

  /**
   * Adds hits from {@code start} in {@code direction}, and returns the one with which they satisfy
   * the query, or -1.
   */
  private int findSatisfyingHit(int start, int limit, int direction) {
    var positionsByOperand = new HashMap<TsQuery.Operand, BitSet>();
    var matcher =
        new QueryMatcher(operand -> positionsByOperand.computeIfAbsent(operand, _ -> new BitSet()));
    for (int index = start; index != limit; index += direction) {
      stepCounter.accept((long) Long.BYTES * nodeCount);
      Hit hit = hits.get(index);
      hit.operands.forEach(
          operand ->
              positionsByOperand
                  .computeIfAbsent(operand, _ -> new BitSet())
                  .set(hit.getPosition()));
      if (matcher.matchesQuery(query)) {
        return index;
      }
    }
    return -1;
  }
}
