package io.kindb.sql.activity;

import io.kindb.runtime.Promise;

/** The activity of all nodes, as the system views read it. */
public interface ActivitySource {
  Promise<ActivityCollector.SessionList> listSessions();

  Promise<ActivityCollector.SessionList> listSessionsWithLocks();

  /** Lists the statistics of the queries, after discarding them if {@code resets}. */
  Promise<ActivityCollector.QueryList> listQueries(boolean resets);

  Promise<ActivityCollector.IndexScans> countIndexScans();
}
