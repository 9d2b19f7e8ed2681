package io.kindb.sql.session;

import io.kindb.runtime.EventLoop;
import io.kindb.runtime.Promise;
import io.kindb.runtime.Unit;
import io.kindb.sql.parser.SqlParser;
import io.kindb.sql.parser.SqlParser.ParsedQuery;

/**
 * Parses the queries that are too long to cache on a worker thread, because that can take seconds.
 * The queries of one event loop take turns, so that only one parse tree is in memory.
 */
final class LargeQueryParser {
  /** Enough for one statement with the protocol's 65,535 parameters in VALUES. */
  private static final int MIN_TOKEN_LIMIT = 100_000;

  private static final int MEMORY_BYTES_PER_TOKEN = 64;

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
    Promise<ParsedQuery> query =
        lastParse.then(_ -> loop.executeBlocking(() -> SqlParser.parseQuery(sql, maxTokenCount)));
    lastParse = query.handle(_ -> Promise.done(), _ -> Promise.done());
    return query;
  }
}
