package io.kindb.bench.history.client;

import io.kindb.bench.history.model.Response;
import io.kindb.bench.jdbc.Database;
import io.kindb.bench.jdbc.Session;
import io.kindb.bench.jdbc.SqlFunction;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.LongSupplier;

/** Lends clients in rotation, so consecutive requests use different hosts. Thread-safe. */
final class ClientPool implements AutoCloseable {
  private static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(15);

  /** Clients change host at random, so that they return to a host that has recovered. */
  private static final int MEAN_REQUESTS_PER_CONNECTION = 300;

  /** Early acknowledgements let the history read families while their cascades run. */
  private static final List<String> CASCADE_WAITS =
      List.of("60s", "0", "60s", "0", "60s", "20ms", "1s");

  private final BlockingQueue<Client> idleClients;

  ClientPool(Database database, int clientCount, LongSupplier clockMicros) {
    idleClients = new ArrayBlockingQueue<>(clientCount, true);
    for (int index = 0; index < clientCount; index++) {
      String cascadeWait = CASCADE_WAITS.get(index % CASCADE_WAITS.size());
      idleClients.add(
          new Client(
              database.withDefaultCascadeWait(cascadeWait), index, REQUEST_TIMEOUT, clockMicros));
    }
  }

  Response executeRequest(SqlFunction<Session, Client.Reply> request) {
    Client client;
    try {
      client = idleClients.take();
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new IllegalStateException("interrupted while waiting for an idle client", e);
    }
    try {
      return client.executeRequest(request);
    } finally {
      if (ThreadLocalRandom.current().nextInt(MEAN_REQUESTS_PER_CONNECTION) == 0) {
        client.changeHost();
      }
      idleClients.add(client);
    }
  }

  @Override
  public void close() {
    idleClients.forEach(Client::close);
  }
}
