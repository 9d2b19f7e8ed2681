package io.kindb.pgwire;

import static io.kindb.pgwire.ProtocolClient.STARTUP;
import static io.kindb.pgwire.ProtocolClient.encodeMessage;
import static org.assertj.core.api.Assertions.assertThat;

import io.kindb.sql.session.ConnectionSettings;
import io.kindb.sql.session.TransactionStatus;
import java.util.Arrays;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Runs on the channel's frozen clock. The stall timeout is 60 s unless a test changes it. */
class ClientTimeoutTest {
  private static final byte[] QUERY = encodeMessage('Q', "select");

  private final ProtocolClient client = new ProtocolClient();

  @BeforeEach
  void openSession() {
    client.channel.freezeTime();
    client.exchange(STARTUP);
  }

  @Test
  void keepsIdleSessionAndSmallTransactionByDefault() {
    advanceSeconds(3600);
    client.session.status = TransactionStatus.IN_BLOCK;
    client.exchange(QUERY);
    advanceSeconds(3600);
    assertThat(client.exchange(QUERY)).isEqualTo("CZ");
  }

  @Test
  void countsIdleSessionTimeoutFromLastStatement() {
    setTimeoutSeconds(10, 1, 60);
    client.exchange(QUERY);
    advanceSeconds(9);
    client.exchange(QUERY);
    assertClosesAfter(10, "E(57P05)");
  }

  @Test
  void staysIdleAfterTheRemainderOfAFailedCopy() {
    setTimeoutSeconds(10, 1, 60);

    client.exchange(
        encodeMessage('Q', "fail"),
        encodeMessage('d', "line"),
        encodeMessage('c'),
        encodeMessage('H'));

    assertClosesAfter(10, "E(57P05)");
  }

  @Test
  void endsIdleTransaction() {
    setTimeoutSeconds(1, 10, 5);
    client.session.status = TransactionStatus.IN_BLOCK;
    client.exchange(QUERY);
    assertClosesAfter(10, "E(25P03)");
  }

  @Test
  void doesNotCountRunningStatement() {
    setTimeoutSeconds(1, 1, 1);
    client.send(encodeMessage('Q', "wait"));
    advanceSeconds(3600);
    client.session.cancel();
    assertThat(client.receive()).isEqualTo("E(57014)Z");
    assertClosesAfter(1, "E(57P05)");
  }

  @Test
  void endsLargeIdleTransactionByDefault() {
    beginLargeTransaction();
    assertClosesAfter(60, "E(25P03)");
  }

  @Test
  void appliesEarlierTimeoutToLargeTransaction() {
    setTimeoutSeconds(0, 10, 60);
    beginLargeTransaction();
    assertClosesAfter(10, "E(25P03)");
  }

  @Test
  void keepsLargeTransactionIfStallTimeoutIsDisabled() {
    setTimeoutSeconds(0, 0, 0);
    beginLargeTransaction();
    advanceSeconds(3600);
    assertThat(client.exchange(QUERY)).isEqualTo("CZ");
  }

  @Test
  void endsClientThatStallsInsideMessage() {
    client.send(Arrays.copyOf(QUERY, 6));
    advanceSeconds(59);
    client.send(new byte[] {QUERY[6]});
    assertClosesAfter(60, "E(08006)");
  }

  @Test
  void endsStalledCopyOnlyOnceItIsLarge() {
    client.exchange(encodeMessage('Q', "copy"), encodeMessage('d', new byte[100]));
    advanceSeconds(3600);
    client.send(encodeMessage('d', new byte[200_000]));
    assertClosesAfter(60, "E(08006)");
  }

  @Test
  void endsClientThatSendsButDoesNotRead() {
    client.stopReading();
    client.send(encodeMessage('Q', "stream"));
    advanceSeconds(30);
    client.send(QUERY);
    assertClosesAfter(30, "");
  }

  private void beginLargeTransaction() {
    client.session.status = TransactionStatus.IN_BLOCK;
    client.session.reservedBytes = 2 << 20;
    client.exchange(QUERY);
  }

  private void setTimeoutSeconds(long idle, long idleInTransaction, long stall) {
    client.session.settings =
        new ConnectionSettings(idle * 1000, idleInTransaction * 1000, stall * 1000, 60, 10, 6);
  }

  private void assertClosesAfter(long seconds, String expectedResponses) {
    advanceSeconds(seconds - 1);
    assertThat(client.channel.isOpen()).isTrue();
    advanceSeconds(1);
    assertThat(client.receive()).isEqualTo(expectedResponses);
    assertThat(client.channel.isOpen()).isFalse();
    assertThat(client.session.operations).endsWith("close");
  }

  private void advanceSeconds(long seconds) {
    client.advanceMillis(TimeUnit.SECONDS.toMillis(seconds));
  }
}
