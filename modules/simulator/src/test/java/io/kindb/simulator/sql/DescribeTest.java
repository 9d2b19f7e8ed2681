package io.kindb.simulator.sql;

import static io.kindb.simulator.sql.SqlAssertions.assertFails;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import io.kindb.catalog.SqlState;
import io.kindb.sql.type.SqlType;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The Describe message of a named statement, after schema changes. */
class DescribeTest extends TwoSessionTestBase {
  @BeforeEach
  void prepareStatement() {
    client.executeQuery("CREATE TABLE t (id int)");
    client.prepare("all", "SELECT * FROM t");
  }

  @Test
  void needsNoRoundTripDirectlyAfterParse() {
    assertThat(client.session.confirmResultColumns("all").isDone()).isTrue();
  }

  @Test
  void failsOnlyIfAnotherSessionHasChangedTheColumns() {
    simulation.await(client.session.sync());
    other.executeQuery("CREATE INDEX ON t (id)");
    confirmResultColumns();

    other.executeQuery("ALTER TABLE t ADD title text");
    assertFails(SqlState.FEATURE_NOT_SUPPORTED, this::confirmResultColumns);
  }

  @Test
  void failsIfItsOwnBlockHasChangedTheColumns() {
    client.executeQuery("BEGIN; ALTER TABLE t ADD title text");

    assertFails(SqlState.FEATURE_NOT_SUPPORTED, this::confirmResultColumns);
  }

  @Test
  void failsIfATypeModifierHasChanged() {
    client.executeQuery("ALTER TABLE t ADD amount numeric(8, 2)");
    client.prepare("amount", "SELECT amount FROM t");
    client.executePrepared("amount", true);

    other.executeQuery("ALTER TABLE t ALTER amount TYPE numeric(10, 4)");

    assertFails(SqlState.FEATURE_NOT_SUPPORTED, () -> client.executePrepared("amount", true));
  }

  @Test
  void castWithoutAModifierSurvivesAWiderColumn() {
    client.executeQuery("ALTER TABLE t ADD amount numeric(8, 2)");
    client.prepare("amount", "SELECT amount::numeric FROM t");
    client.executePrepared("amount", true);

    other.executeQuery("ALTER TABLE t ALTER amount TYPE numeric(10, 4)");

    assertThatCode(() -> client.executePrepared("amount", true)).doesNotThrowAnyException();
  }

  @Test
  void namesTheOidOfARewrittenTable() {
    client.executeQuery("ALTER TABLE t ALTER id TYPE numeric");
    client.prepare("id", "SELECT id FROM t");
    int oid = client.session.describeStatement("id").columns().getFirst().tableId();

    assertThat(client.executeQuery("SELECT " + oid + "::regclass")).containsExactly(List.of("t"));
  }

  /** JDBC declares the outputs of a CallableStatement so. */
  @Test
  void parameterOfTheTypeVoidIsNoArgument() {
    client.executeQuery(
        "CREATE FUNCTION get_next(int) RETURNS int LANGUAGE sql AS 'SELECT $1 + 1'");
    int[] typeOids = {SqlType.VOID.getOid(), SqlType.INTEGER.getOid()};
    simulation.await(
        client.session.prepare("call", "SELECT * FROM get_next($1, $2), abs($1, $2)", typeOids));
    client.clearResults("");

    client.executePrepared("call", true, null, -5L);

    assertThat(client.rows).containsExactly(List.of("-4", "5"));
  }

  private void confirmResultColumns() {
    simulation.await(client.session.confirmResultColumns("all"));
  }
}
