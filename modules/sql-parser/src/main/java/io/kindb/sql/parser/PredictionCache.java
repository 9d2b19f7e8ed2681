package io.kindb.sql.parser;

import java.util.Arrays;
import java.util.concurrent.atomic.AtomicLong;
import org.antlr.v4.runtime.atn.PredictionContextCache;
import org.antlr.v4.runtime.dfa.DFA;
import org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser;

/**
 * ANTLR's cache of lookahead decisions, shared by all threads. ANTLR never evicts from it, so it is
 * replaced once it exceeds a size.
 *
 * @param configurationCount the cached parser configurations, which are the bulk of its memory
 */
record PredictionCache(
    DFA[] decisions, PredictionContextCache contexts, AtomicLong configurationCount) {
  private static final long MAX_CONFIGURATION_COUNT = 600_000;

  private static volatile PredictionCache current = createEmptyCache();

  static PredictionCache getCurrentCache() {
    PredictionCache cache = current;
    if (cache.configurationCount.get() > MAX_CONFIGURATION_COUNT) {
      cache = createEmptyCache();
      current = cache;
    }
    return cache;
  }

  private static PredictionCache createEmptyCache() {
    var decisions = new DFA[SQLParser._ATN.getNumberOfDecisions()];
    Arrays.setAll(
        decisions, decision -> new DFA(SQLParser._ATN.getDecisionState(decision), decision));
    return new PredictionCache(decisions, new PredictionContextCache(), new AtomicLong());
  }
}
