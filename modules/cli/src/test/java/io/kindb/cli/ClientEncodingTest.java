package io.kindb.cli;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.kindb.catalog.SqlException;
import io.kindb.sql.text.ClientEncoding;
import io.kindb.testing.PostgresServer;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;
import org.postgresql.PGConnection;
import org.postgresql.copy.CopyManager;

class ClientEncodingTest {
  @RegisterExtension static final PostgresServer POSTGRES = new PostgresServer();

  private static TestCluster cluster;

  @BeforeAll
  static void startCluster(@TempDir Path directory) {
    cluster = new TestCluster(directory);
    cluster.start();
  }

  @AfterAll
  static void stopCluster() {
    cluster.stop();
  }

  @Test
  void everyByteHasThePostgresCharacter() throws SQLException {
    try (Connection connection = DriverManager.getConnection(POSTGRES.getJdbcUrl());
        PreparedStatement query = connection.prepareStatement("SELECT convert_from(?, ?::name)")) {
      for (ClientEncoding encoding : ClientEncoding.values()) {
        for (int code = 128; code < 256 && !encoding.isUtf8(); code++) {
          byte[] bytes = {(byte) code};
          query.setBytes(1, bytes);
          query.setString(2, encoding.name());
          assertThat(decodeByte(encoding, bytes))
              .as("%s 0x%x", encoding, code)
              .isEqualTo(readTextOrState(query));
        }
      }
    }
  }

  @Test
  void psqlExchangesLatin1(@TempDir Path directory) throws Exception {
    Path output = directory.resolve("output");
    Path script =
        Files.writeString(
            directory.resolve("script"),
            """
            SET client_encoding = 'iso-8859-1';
            \\set VERBOSITY sqlstate
            CREATE TABLE größen (name text);
            INSERT INTO größen VALUES ('ä');
            COPY größen FROM STDIN;
            é
            \\.
            SELECT name AS ü, ascii(name) FROM größen ORDER BY 2;
            COPY (SELECT min(name) FROM größen) TO STDOUT;
            DELETE FROM größen RETURNING chr(8364);
            \\qecho :LAST_ERROR_SQLSTATE
            SELECT count(*) FROM größen;
            """,
            ISO_8859_1);

    Programs.runClient(
        cluster.getAddress(0), "psql", "-XAq", "-f", script.toString(), "-o", output.toString());

    assertThat(Files.readString(output, ISO_8859_1))
        .isEqualTo("ü|ascii\nä|228\né|233\n(2 rows)\nä\n22P05\ncount\n2\n(1 row)\n");
  }

  @Test
  void copyConvertsItsOwnEncoding() throws Exception {
    try (Connection connection = cluster.connect(0)) {
      TestQueries.execute(connection, "CREATE TABLE prices (label text)");
      CopyManager copy = connection.unwrap(PGConnection.class).getCopyAPI();
      String input = "COPY prices FROM STDIN (FORMAT csv, ENCODING 'windows-1252')";
      var output = new ByteArrayOutputStream();

      copy.copyIn(input, new ByteArrayInputStream(new byte[] {'5', (byte) 0x80, '\r', '\n'}));
      assertThatThrownBy(
              () ->
                  copy.copyIn(input, new ByteArrayInputStream(new byte[] {'a', '\n', (byte) 0x81})))
          .hasMessageContaining("0x81");
      copy.copyOut("COPY prices TO STDOUT (ENCODING 'LATIN9')", output);

      assertThat(TestQueries.queryLines(connection, "TABLE prices")).containsExactly("5€");
      assertThat(output.toByteArray()).containsExactly('5', 0xa4, '\n');
    }
  }

  private static String decodeByte(ClientEncoding encoding, byte[] bytes) {
    try {
      return encoding.decode(bytes);
    } catch (SqlException error) {
      return error.getSqlState().getCode();
    }
  }

  private static String readTextOrState(PreparedStatement query) {
    try (ResultSet rows = query.executeQuery()) {
      rows.next();
      return rows.getString(1);
    } catch (SQLException error) {
      return error.getSQLState();
    }
  }
}
