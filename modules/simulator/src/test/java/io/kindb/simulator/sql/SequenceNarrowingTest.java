package io.kindb.simulator.sql;

import static io.kindb.simulator.sql.SqlAssertions.assertFails;
import static org.assertj.core.api.Assertions.assertThat;

import io.kindb.catalog.SqlState;
import io.kindb.control.metadata.MetadataRequest;
import io.kindb.runtime.Promise;
import io.kindb.runtime.Unit;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A sequence never passes the bound of a narrowing that succeeds. */
class SequenceNarrowingTest extends TwoSessionTestBase {
  private static final String NARROW = "ALTER SEQUENCE tickets AS smallint";

  @BeforeEach
  void drawLastSmallValue() {
    client.executeQuery("CREATE SEQUENCE tickets AS int START 32767");
    other.executeQuery("SELECT nextval('tickets')");
  }

  @ParameterizedTest
  @ValueSource(strings = {"nextval('tickets')", "setval('tickets', 32768)"})
  void callBeyondTheBoundSucceedsAfterTheRollback(String call) {
    client.executeQuery("BEGIN; " + NARROW);
    Promise<Unit> draw = other.session.executeQuery("SELECT " + call);
    simulation.runFor(500);
    assertThat(draw.isDone()).isFalse();

    client.executeQuery("ROLLBACK");

    simulation.await(draw);
    assertThat(other.rows.getLast()).containsExactly("32768");
  }

  @Test
  void nextvalBeyondTheBoundFailsAfterTheCommit() {
    client.executeQuery("BEGIN; " + NARROW);
    Promise<Unit> draw = other.session.executeQuery("SELECT nextval('tickets')");
    simulation.runFor(500);

    client.executeQuery("COMMIT");

    assertFails(SqlState.SEQUENCE_GENERATOR_LIMIT_EXCEEDED, () -> simulation.await(draw));
  }

  @Test
  void statementThatBeganEarlierCannotPassTheBound() {
    Promise<Unit> draw =
        other.session.executeQuery(
            "SELECT pg_try_advisory_xact_lock(1), pg_sleep(2), nextval('tickets')");
    simulation.runFor(500);

    client.executeQuery(NARROW);

    assertFails(SqlState.SEQUENCE_GENERATOR_LIMIT_EXCEEDED, () -> simulation.await(draw));
  }

  @Test
  void narrowingFailsIfTheCounterPassesTheBoundBeforeItsFirstVersion() {
    boolean[] isJobRequested = {false};
    simulation.setCallDelay(
        request -> {
          boolean startsJob =
              request instanceof MetadataRequest.StartJob
                  || request instanceof MetadataRequest.StartBlock;
          isJobRequested[0] |= startsJob;
          return startsJob ? 200 : 0;
        });
    Promise<Unit> narrowing = client.session.executeQuery(NARROW);
    simulation.runUntil(() -> isJobRequested[0]);

    assertThat(other.queryValue("SELECT nextval('tickets')")).isEqualTo("32768");

    assertFails(SqlState.INVALID_PARAMETER_VALUE, () -> simulation.await(narrowing));
    assertThat(other.queryValue("SELECT nextval('tickets')")).isEqualTo("32769");
  }

  @Test
  void copyWhoseValuesFitDoesNotWaitForTheNarrowing() {
    simulation.await(startCopyDuringNarrowing("START 32700 CACHE 100"));

    assertThat(other.queryValue("SELECT id FROM t")).isEqualTo("32700");
  }

  @Test
  void copyBeyondTheBoundSucceedsAfterTheRollback() {
    Promise<Unit> copy = startCopyDuringNarrowing("START 32767; SELECT nextval('ids')");
    assertThat(copy.isDone()).isFalse();
    client.executeQuery("ROLLBACK");
    simulation.await(copy);

    assertThat(other.queryValue("SELECT id FROM t")).isEqualTo("32768");
  }

  @Test
  void copyBeyondTheBoundFailsAfterTheCommit() {
    Promise<Unit> copy = startCopyDuringNarrowing("START 32767; SELECT nextval('ids')");
    client.executeQuery("COMMIT");

    assertFails(SqlState.SEQUENCE_GENERATOR_LIMIT_EXCEEDED, () -> simulation.await(copy));
  }

  @Test
  void lockTimeoutEndsTheWaitOfACopy() {
    other.executeQuery("SET lock_timeout = '1s'");
    Promise<Unit> copy = startCopyDuringNarrowing("START 32767; SELECT nextval('ids')");

    assertFails(SqlState.LOCK_NOT_AVAILABLE, () -> simulation.await(copy));
  }

  /** The row has no line terminator, so COPY evaluates its default only at the end of the data. */
  private Promise<Unit> startCopyDuringNarrowing(String sequenceSetup) {
    client.executeQuery("CREATE SEQUENCE ids " + sequenceSetup);
    client.executeQuery("CREATE TABLE t (id int DEFAULT nextval('ids'), n int)");
    other.clearResults("1");
    other.copyEnd = new Promise<>();
    Promise<Unit> copy = other.session.executeQuery("COPY t (n) FROM STDIN");
    simulation.runFor(500);
    client.executeQuery("BEGIN; ALTER SEQUENCE ids AS smallint");
    other.copyEnd.complete(new byte[0]);
    simulation.runFor(500);
    return copy;
  }
}
