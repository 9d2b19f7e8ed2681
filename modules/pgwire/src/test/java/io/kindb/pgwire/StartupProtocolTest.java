package io.kindb.pgwire;

import static io.kindb.pgwire.ProtocolClient.STARTUP;
import static io.kindb.pgwire.ProtocolClient.encodeMessage;
import static io.kindb.pgwire.ProtocolClient.encodeUntyped;
import static org.assertj.core.api.Assertions.assertThat;

import io.kindb.catalog.SqlException;
import io.kindb.catalog.SqlState;
import io.kindb.runtime.MemoryBudget;
import io.kindb.runtime.Promise;
import io.kindb.runtime.Unit;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class StartupProtocolTest {
  private static final byte[] SSL_REQUEST = encodeUntyped(80_877_103);

  private final ProtocolClient client = new ProtocolClient();

  @Test
  void refusesEncryptionAndContinues() {
    assertThat(client.exchange(encodeUntyped(80_877_104))).isEqualTo("N");
    assertThat(client.exchange(SSL_REQUEST)).isEqualTo("N");
    assertThat(client.exchange(STARTUP)).isEqualTo("RSKZ");
  }

  @Test
  void rejectsPlaintextBehindSslRequest() {
    assertThat(client.exchange(SSL_REQUEST, STARTUP)).isEqualTo("E(08P01)");
  }

  @Test
  void negotiatesNewerMinorVersionDown() {
    assertThat(client.exchange(encodeUntyped(3 << 16 | 2, "user", "kindb", "_pq_.option", "1", "")))
        .isEqualTo("vRSKZ");
  }

  @Test
  void rejectsOtherMajorVersion() {
    assertThat(client.exchange(encodeUntyped(2 << 16, ""))).isEqualTo("E(0A000)");
  }

  @Test
  void runsNoQueryBeforeAuthentication() {
    var unauthenticated =
        new ProtocolClient(
            new Admission(
                new ClusterPasswords(() -> List.of("password")).createVerifier(),
                null,
                new SessionSlots(1),
                new MemoryBudget(3 << 20)));
    assertThat(unauthenticated.exchange(STARTUP, encodeMessage('Q', "select")))
        .isEqualTo("RE(08P01)");
    assertThat(unauthenticated.session).isNull();
  }

  @Test
  void refusesBeforeAuthenticationWhileNodeIsStarting() {
    client.isNodeReady = false;
    assertThat(client.exchange(STARTUP)).isEqualTo("E(57P03)");
  }

  @Test
  void defersAuthenticationAndLaterMessagesUntilTheRolesAreConfirmed() {
    client.loginPrepared = new Promise<>();
    assertThat(client.exchange(STARTUP, ProtocolClient.SYNC)).isEmpty();

    client.loginPrepared.complete(Unit.VALUE);

    assertThat(client.receive()).isEqualTo("RSKZZ");
  }

  @Test
  void refusesBeforeAuthenticationIfTheRolesCannotBeConfirmed() {
    client.loginPrepared = new Promise<>();
    client.send(STARTUP, ProtocolClient.SYNC);

    client.loginPrepared.fail(
        new SqlException(SqlState.CANNOT_CONNECT_NOW, "no partition answers"));

    assertThat(client.receive()).isEqualTo("E(57P03)");
    assertThat(client.session).isNull();
  }

  @Test
  void truncatesUserAndDatabaseLikeIdentifiers() {
    client.send(encodeUntyped(3 << 16, "user", "u".repeat(70), "database", "d".repeat(70), ""));
    assertThat(client.session.startupParameters)
        .isEqualTo(Map.of("user", "u".repeat(63), "database", "d".repeat(63)));
  }

  @Test
  void defaultsEmptyDatabaseToUserAndDropsDisabledReplication() {
    client.send(encodeUntyped(3 << 16, "user", "app", "database", "", "replication", "false", ""));
    assertThat(client.session.startupParameters)
        .isEqualTo(Map.of("user", "app", "database", "app"));
  }

  @Test
  void refusesPhysicalReplicationConnection() {
    assertThat(client.exchange(encodeUntyped(3 << 16, "user", "app", "replication", "true", "")))
        .isEqualTo("E(0A000)");
  }

  @Test
  void refusesLargeMessageWhileTwoOthersHoldTheMemory() {
    var admission = new Admission(null, null, new SessionSlots(4), new MemoryBudget(3 << 20));
    List<ProtocolClient> clients =
        Stream.generate(() -> new ProtocolClient(admission)).limit(4).toList();
    clients.forEach(opened -> opened.exchange(STARTUP));
    byte[] query = encodeMessage('Q', "select" + " ".repeat(300_000));

    clients.get(0).send(Arrays.copyOf(query, 100));
    assertThat(clients.get(1).exchange(query)).endsWith("CZ");
    clients.get(3).send(Arrays.copyOf(query, 100));
    assertThat(clients.get(1).exchange(query)).isEqualTo("E(40001)Z");
    assertThat(clients.get(1).exchange(encodeMessage('Q', "select"))).endsWith("CZ");

    clients.get(0).channel.finishAndReleaseAll();
    assertThat(clients.get(1).exchange(query)).endsWith("CZ");
    assertThat(clients.get(2).exchange(query)).endsWith("CZ");
  }

  @Test
  void limitsSessionsAndFreesSlotOnClose() {
    var admission = new Admission(null, null, new SessionSlots(1), new MemoryBudget(3 << 20));
    var first = new ProtocolClient(admission);
    first.send(STARTUP);
    assertThat(new ProtocolClient(admission).exchange(STARTUP)).isEqualTo("E(53300)");
    first.send(encodeMessage('X'));
    assertThat(new ProtocolClient(admission).exchange(STARTUP)).isEqualTo("RSKZ");
  }
}
