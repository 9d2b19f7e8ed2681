package io.kindb.sql.parser;

import java.util.Arrays;
import java.util.concurrent.atomic.AtomicLong;
import org.antlr.v4.runtime.Parser;
import org.antlr.v4.runtime.atn.ParserATNSimulator;
import org.antlr.v4.runtime.atn.PredictionContextCache;
import org.antlr.v4.runtime.dfa.DFA;
import org.antlr.v4.runtime.dfa.DFAState;
import org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser;

/**
 * ANTLR's cache of lookahead decisions, shared by all threads. ANTLR never evicts from it, so it is
 * replaced once it exceeds a size. Its contents affect only the speed of parsing.
 */
final class PredictionCache {
  /** Configurations are the bulk of the cache's memory. */
  private static final long MAX_CONFIGURATION_COUNT = 600_000;

  private static volatile PredictionCache current = new PredictionCache();

  private final DFA[] decisions = new DFA[SQLParser._ATN.getNumberOfDecisions()];
  private final PredictionContextCache contexts = new PredictionContextCache();
  private final AtomicLong configurationCount = new AtomicLong();

  private PredictionCache() {
    Arrays.setAll(
        decisions, decision -> new DFA(SQLParser._ATN.getDecisionState(decision), decision));
  }

  /** Returns a simulator for {@code parser} that reads and extends the current cache. */
  static ParserATNSimulator createSimulator(Parser parser) {
    PredictionCache cache = current;
    if (cache.configurationCount.get() > MAX_CONFIGURATION_COUNT) {
      cache = new PredictionCache();
      current = cache;
    }
    return cache.new CountingSimulator(parser);
  }

  private final class CountingSimulator extends ParserATNSimulator {
    CountingSimulator(Parser parser) {
      super(parser, SQLParser._ATN, decisions, contexts);
    }

    @Override
    @SuppressWarnings("ReferenceEquality") // ANTLR returns its argument exactly if it added it.
    protected DFAState addDFAState(DFA decision, DFAState state) {
      DFAState cachedState = super.addDFAState(decision, state);
      if (cachedState == state) {
        configurationCount.addAndGet(state.configs.size());
      }
      return cachedState;
    }
  }
}
