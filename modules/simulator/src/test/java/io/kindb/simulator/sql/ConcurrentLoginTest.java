package io.kindb.simulator.sql;

import static io.kindb.simulator.sql.SqlAssertions.assertFails;
import static org.assertj.core.api.Assertions.assertThat;

import io.kindb.catalog.Role;
import io.kindb.catalog.SqlState;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Changes to a role between the start and the end of its authentication. */
class ConcurrentLoginTest extends TwoSessionTestBase {
  @Test
  void grantDoesNotRefuseTheLogin() {
    assertThat(loginAcross("GRANT pg_write_all_data TO app").queryValue("SELECT 1")).isEqualTo("1");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "ALTER ROLE app PASSWORD 'changed'",
        "ALTER ROLE app NOLOGIN",
        "DROP ROLE app",
        "DROP ROLE app; CREATE USER app IN ROLE pg_read_all_data"
      })
  void changedCredentialsRefuseTheLogin(String sql) {
    assertFails(SqlState.INVALID_AUTHORIZATION_SPECIFICATION, () -> loginAcross(sql));
  }

  private RecordingClient loginAcross(String sql) {
    client.executeQuery("CREATE USER app IN ROLE pg_read_all_data");
    Role role = cluster.getSessionFactory(0).findRole("app");
    assertThat(role).isNotNull();
    client.executeQuery(sql);
    return new RecordingClient(simulation, cluster.getSessionFactory(0), role);
  }
}
