package io.kindb.pgwire;

import static io.kindb.pgwire.ProtocolClient.BIND;
import static io.kindb.pgwire.ProtocolClient.EXECUTE;
import static io.kindb.pgwire.ProtocolClient.STARTUP;
import static io.kindb.pgwire.ProtocolClient.encodeMessage;
import static io.kindb.pgwire.ProtocolClient.encodeParse;
import static org.assertj.core.api.Assertions.assertThat;

import io.kindb.runtime.Promise;
import io.kindb.runtime.Unit;
import io.kindb.sql.session.ConnectionSettings;
import java.util.Arrays;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The end of a connection with unsent output or unprocessed input, on a frozen clock. */
class ConnectionCloseTest {
  private static final byte[] QUERY = encodeMessage('Q', "select");
  private static final byte[] TERMINATE = encodeMessage('X');

  private final ProtocolClient client = new ProtocolClient();

  @BeforeEach
  void openSession() {
    client.channel.freezeTime();
    client.exchange(STARTUP);
  }

  @Test
  void sendsPendingOutputAfterTerminate() {
    client.stopReading();
    client.send(QUERY, TERMINATE);
    assertPendingResponses("CZ");
  }

  @Test
  void sendsPendingOutputAfterIdleTimeout() {
    client.session.settings = new ConnectionSettings(1_000, 0, 60_000, 60, 10, 6);
    client.stopReading();
    client.send(QUERY);
    client.advanceMillis(1_000);
    assertPendingResponses("CZE(57P05)");
  }

  @Test
  void sendsPendingOutputAfterDrainAndRunsNoLaterStatement() {
    client.stopReading();
    client.send(QUERY);
    client.channel.pipeline().fireUserEventTriggered(new ConnectionEvent.Drain());
    client.send(QUERY);
    assertPendingResponses("CZE(57P01)");
  }

  @Test
  void discardsPendingOutputAtStallTimeout() {
    client.stopReading();
    client.send(QUERY, TERMINATE);
    client.advanceMillis(59_999);
    assertThat(client.channel.isOpen()).isTrue();
    client.advanceMillis(1);
    assertLastResponses(client, "");
  }

  @Test
  void runsQueuedStatementsAfterHalfClose() {
    client.send(encodeMessage('Q', "wait"), QUERY, encodeParse("select"), BIND, EXECUTE);
    client.shutDownOutput();
    client.advanceMillis(DisconnectProbe.INTERVAL_MILLIS);
    client.session.cancel();
    assertLastResponses(client, "SE(57014)ZCZ12C");
  }

  @Test
  void ignoresIncompleteMessageBeforeHalfClose() {
    client.send(QUERY, Arrays.copyOf(QUERY, 7));
    client.shutDownOutput();
    assertLastResponses(client, "CZ");
  }

  @Test
  void failsUnfinishedCopyAtHalfClose() {
    client.exchange(encodeMessage('Q', "copy"), encodeMessage('d', "line"));
    client.shutDownOutput();
    assertLastResponses(client, "E(08P01)Z");
  }

  @Test
  void runsStatementsAfterHalfCloseDuringLogin() {
    var newClient = new ProtocolClient();
    newClient.loginPrepared = new Promise<>();
    newClient.send(STARTUP, QUERY);
    newClient.shutDownOutput();
    newClient.loginPrepared.complete(Unit.VALUE);
    assertLastResponses(newClient, "RSKZCZ");
  }

  private void assertPendingResponses(String expectedResponses) {
    assertThat(client.receive()).isEmpty();
    assertThat(client.session.operations).as("the locks are released first").endsWith("close");
    assertThat(client.channel.isOpen()).isTrue();
    client.resumeReading();
    assertLastResponses(client, expectedResponses);
  }

  private static void assertLastResponses(ProtocolClient client, String expectedResponses) {
    assertThat(client.receive()).isEqualTo(expectedResponses);
    assertThat(client.channel.isOpen()).isFalse();
    assertThat(client.session.operations).containsOnlyOnce("close");
  }
}
