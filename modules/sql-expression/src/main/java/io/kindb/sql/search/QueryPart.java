package io.kindb.sql.search;

/**
 * A subexpression of a query under construction, from which stop words have been removed.
 *
 * @param leadingGap the positions that removed words take before it, which an enclosing phrase adds
 *     to its distance
 * @param trailingGap those after it. Both are the whole width of an empty part.
 */
record QueryPart(TsQuery query, int leadingGap, int trailingGap) {
  static final QueryPart STOP_WORD = of(TsQuery.Empty.INSTANCE);

  static QueryPart of(TsQuery query) {
    return new QueryPart(query, 0, 0);
  }

  QueryPart negate() {
    return new QueryPart(TsQuery.negate(query), leadingGap, trailingGap);
  }

  QueryPart combine(TsQuery.Operator operator, int distance, QueryPart right) {
    if (operator != TsQuery.Operator.PHRASE) {
      if (isEmpty() && right.isEmpty()) {
        return equals(right) ? this : STOP_WORD;
      }
      return isEmpty()
          ? right
          : right.isEmpty() ? this : of(TsQuery.combine(operator, 0, query, right.query));
    }
    int gap = Math.min(TsQuery.MAX_DISTANCE, trailingGap + distance + right.leadingGap);
    return new QueryPart(
        TsQuery.combine(operator, gap, query, right.query),
        isEmpty() ? gap : leadingGap,
        right.isEmpty() ? gap : right.trailingGap);
  }

  private boolean isEmpty() {
    return query instanceof TsQuery.Empty;
  }
}
