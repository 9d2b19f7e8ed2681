package io.kindb.simulator.sql;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A node's block of values ends with a {@code setval} on another node. */
class CachedSequenceTest extends TwoSessionTestBase {
  @BeforeEach
  void cacheValues() {
    client.executeQuery("CREATE SEQUENCE ids AS int START 32760 CACHE 100");
    other.executeQuery("SELECT nextval('ids')");
  }

  @Test
  void newSessionContinuesAfterSetval() {
    client.executeQuery("SELECT setval('ids', 50000)");

    assertThat(
            new RecordingClient(simulation, cluster.getSessionFactory(1))
                .queryValue("SELECT nextval('ids')"))
        .isEqualTo("50001");
  }

  @Test
  void openSessionDoesNotResumeItsBlockAfterACacheChange() {
    client.executeQuery("ALTER SEQUENCE ids CACHE 1");
    client.executeQuery("SELECT setval('ids', 50000)");
    client.executeQuery("ALTER SEQUENCE ids CACHE 100");

    assertThat(other.queryValue("SELECT nextval('ids')")).isEqualTo("50001");
  }

  @Test
  void openSessionStaysWithinANarrowedBound() {
    client.executeQuery("SELECT setval('ids', 5)");
    client.executeQuery("ALTER SEQUENCE ids AS smallint");

    assertThat(other.queryValue("SELECT max(nextval('ids')) FROM generate_series(1, 20)"))
        .isEqualTo("25");
  }
}
