package io.kindb.bench.history.check;

import io.kindb.bench.history.model.Exchange;
import io.kindb.bench.history.model.FamilyRequest;
import io.kindb.bench.history.model.Response;
import io.kindb.bench.history.model.RowGroup;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongConsumer;
import java.util.stream.Stream;

/**
 * Times one family's cascades. A cascade starts at the acknowledgement of its delete or, if that
 * was lost, at the first read of an orphan. It ends with the response to the first later read
 * without an orphan, so the time is an upper bound that includes any period in which reads were
 * unavailable.
 */
final class CascadeTimer {
  static final long DEADLINE_MICROS = 60_000_000;

  private final List<Long> startTimesMicros = new ArrayList<>(0);

  /**
   * Takes the exchanges in the order of their responses.
   *
   * @return false if the exchange is a read that began after the deadline and found an orphan
   */
  boolean checkExchange(Exchange exchange, LongConsumer durationsMicros) {
    Response response = exchange.response();
    if (exchange.request() instanceof FamilyRequest.Delete(RowGroup group)
        && response.rowCount() > 0
        && Stream.of(RowGroup.values()).anyMatch(child -> child.getParents().contains(group))) {
      startTimesMicros.add(response.endMicros());
    }
    Response.Snapshot snapshot = exchange.findFamilySnapshot();
    if (snapshot == null) {
      return true;
    }
    if (snapshot.rows().containsOrphan()) {
      if (startTimesMicros.isEmpty()) {
        startTimesMicros.add(response.endMicros());
      }
      return response.startMicros() - startTimesMicros.getFirst() <= DEADLINE_MICROS;
    }
    while (!startTimesMicros.isEmpty() && startTimesMicros.getFirst() <= response.startMicros()) {
      durationsMicros.accept(response.endMicros() - startTimesMicros.removeFirst());
    }
    return true;
  }

  boolean hasRunningCascade() {
    return !startTimesMicros.isEmpty();
  }
}
