package io.kindb.control.scan;

import static org.assertj.core.api.Assertions.assertThat;

import io.kindb.runtime.Promise;
import io.kindb.runtime.Unit;
import java.util.ArrayDeque;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class RequestWindowTest {
  private static final int KEYS_PER_REQUEST = 240;

  private final ArrayDeque<Promise<Unit>> activeRequests = new ArrayDeque<>();
  private long nowMillis;
  private final RequestWindow window = new RequestWindow(() -> nowMillis);

  @BeforeEach
  void submitRequests() {
    for (int index = 0; index < 10_000; index++) {
      window.submitRequest(KEYS_PER_REQUEST, this::startRequest);
    }
  }

  @Test
  void growsWhileResponsesAreFastAndShrinksWhenTheyAreSlow() {
    assertThat(activeRequests).hasSize(1);
    completeRounds(60, RequestWindow.TARGET_LATENCY_MILLIS);
    assertThat(activeRequests).hasSize(32);
    completeRounds(1, RequestWindow.TARGET_LATENCY_MILLIS + 1);
    assertThat(activeRequests).hasSize(16);
    completeRounds(10, RequestWindow.TARGET_LATENCY_MILLIS + 1);
    assertThat(activeRequests).hasSize(1);
  }

  @Test
  void ignoresLatencyUntilClientsArrive() {
    window.setYielding(false);
    completeRounds(3, 1_000);
    assertThat(activeRequests).hasSize(32);
    window.setYielding(true);
    completeRounds(1, 1_000);
    assertThat(activeRequests).hasSize(1);
  }

  @Test
  void failedRequestReleasesItsKeys() {
    activeRequests.remove().fail(new IllegalStateException("the request failed"));
    assertThat(activeRequests).hasSize(1);
  }

  @Test
  void minimumWindowExcludesRequestOverhead() {
    var minimumWindow = new RequestWindow(() -> nowMillis);
    activeRequests.clear();
    for (int index = 0; index < 1_000; index++) {
      minimumWindow.submitRequest(1, this::startRequest);
    }
    assertThat(activeRequests).hasSize(RequestWindow.MIN_KEY_COUNT);
  }

  private Promise<Unit> startRequest() {
    activeRequests.add(new Promise<>());
    return activeRequests.getLast();
  }

  private void completeRounds(int roundCount, long latencyMillis) {
    for (int round = 0; round < roundCount; round++) {
      nowMillis += latencyMillis;
      for (int count = activeRequests.size(); count > 0; count--) {
        activeRequests.remove().complete(Unit.VALUE);
      }
    }
  }
}
