package io.kindb.sql.session;

import io.kindb.runtime.EventLoop;
import io.kindb.runtime.MemoryClass;
import io.kindb.runtime.Promise;
import io.kindb.runtime.Unit;
import io.kindb.sql.parser.SqlParser;
import io.kindb.sql.parser.SqlParser.ParsedQuery;

/**
 * Parses the queries that are too long to cache on a worker thread, because that can take seconds.
 * The queries of one event loop take turns, so that only one parse tree is in memory. Those of
 * different loops wait for {@link MemoryClass#PARSES}.
 */
final class LargeQueryParser {
  /** Enough for one statement with the protocol's 65,535 parameters in VALUES. */
  private static final int MIN_TOKEN_LIMIT = 100_000;

  private static final int MEMORY_BYTES_PER_TOKEN = 64;
  private static final long TREE_BYTES_PER_CHARACTER = 100;
  private static final long MAX_TREE_BYTES = 64 << 20;

  private final EventLoop loop;
  private final int maxTokenCount;
  private Promise<Unit> lastParse = Promise.done();

  LargeQueryParser(EventLoop loop, long memoryBytes) {
    this.loop = loop;
    maxTokenCount =
        Math.clamp(
            memoryBytes / MEMORY_BYTES_PER_TOKEN, MIN_TOKEN_LIMIT, SqlParser.MAX_QUERY_TOKEN_COUNT);
  }

  Promise<ParsedQuery> parseQuery(String sql) {
    long treeBytes = Math.min(TREE_BYTES_PER_CHARACTER * sql.length(), MAX_TREE_BYTES);
    Promise<ParsedQuery> query =
        lastParse.then(
            _ ->
                loop.getMemoryBudget()
                    .createReservation(MemoryClass.PARSES)
                    .runWithSize(loop, treeBytes, null, () -> parseOnWorker(sql)));
    lastParse = query.handle(_ -> Promise.done(), _ -> Promise.done());
    return query;
  }

  private Promise<ParsedQuery> parseOnWorker(String sql) {
    return loop.executeBlocking(() -> SqlParser.parseQuery(sql, maxTokenCount));
  }
}
