package io.kindb.bench;

import io.kindb.bench.jdbc.Database;
import io.kindb.bench.jdbc.SessionPool;
import io.kindb.bench.load.Loader;
import io.kindb.bench.schema.Dataset;
import io.kindb.bench.schema.Layout;
import io.kindb.bench.schema.Share;
import io.kindb.testing.PostgresServer;
import java.util.List;

/** A PostgreSQL server as the target of the workloads. */
public final class BenchPostgres extends PostgresServer {
  public Database getDatabase() {
    return Database.createLocal(List.of(getHost()));
  }

  /** Returns a database whose connections fire no triggers, and so enforce no foreign keys. */
  public Database getUnenforcedDatabase(String name) {
    return new Database(
        List.of(getHost()), name, "kindb", "", List.of("SET session_replication_role = replica"));
  }

  /** Replaces the benchmark's tables with a small data set. */
  public void loadDataset(Layout layout, boolean probe) throws Exception {
    var dataset = new Dataset(layout, probe, 100, 1);
    Dataset.dropSchema(getDatabase());
    dataset.createSchema(getDatabase());
    new Loader(new SessionPool(getDatabase(), 2), dataset).loadShare(Share.ALL);
  }
}
