package io.kindb.server.process;

import static java.util.Objects.requireNonNull;

import io.kindb.catalog.SqlState;
import java.math.BigDecimal;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.util.List;
import java.util.UUID;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * One connection of the {@link WarmUp}. The compiler omits the branches that it has not seen, and
 * starts over when one is taken. So the statements cover the common key types, constraints, plans
 * and parameter formats, each about equally often.
 */
final class SyntheticClient {
  private static final String SCHEMA =
      """
      CREATE TABLE roots (id bigint PRIMARY KEY, name text NOT NULL UNIQUE, amount numeric(12, 2));
      CREATE TABLE owners (id int PRIMARY KEY, revision bigint NOT NULL DEFAULT 0);
      CREATE TABLE branches (
        id bigint PRIMARY KEY,
        root_id bigint NOT NULL REFERENCES roots ON DELETE CASCADE,
        owner_id int REFERENCES owners ON DELETE SET NULL,
        revision int NOT NULL CHECK (revision >= 0),
        body text);
      CREATE INDEX ON branches (root_id);
      CREATE TABLE leaves (
        tenant_id uuid,
        id bigint,
        branch_id bigint REFERENCES branches ON DELETE CASCADE,
        label varchar(40),
        is_open boolean,
        created_at timestamptz DEFAULT now(),
        PRIMARY KEY (tenant_id, id));
      CREATE TABLE restrictions (id bigserial PRIMARY KEY, root_id bigint REFERENCES roots ON DELETE RESTRICT)""";

  private static final List<String> URL_PARAMETERS =
      List.of(
          "prepareThreshold=5",
          "binaryTransfer=false&stringtype=unspecified",
          "prepareThreshold=0");

  private static final int TEXT_FORMAT_INDEX = 1;
  private static final int ROUNDS_PER_CONNECTION = 100;
  private static final int RETAINED_ROUND_COUNT = 8;
  private static final int KEYS_PER_ROUND = 3;
  private static final int KEYS_PER_CLIENT = 10_000_000;

  /** The key of the rows that all clients use, so that they meet each other's locks and writes. */
  private static final long SHARED_KEY = 0;

  private final ScratchCluster cluster;
  private final int clientIndex;
  private final int formatIndex;
  private @Nullable Connection connection;

  SyntheticClient(ScratchCluster cluster, int clientIndex) {
    this.cluster = cluster;
    this.clientIndex = clientIndex;
    formatIndex = clientIndex % URL_PARAMETERS.size();
  }

  void createTables() {
    try (var _ = openConnection()) {
      executeStatement(SCHEMA);
      executeStatement("INSERT INTO roots VALUES (?, '')", SHARED_KEY);
      executeStatement("INSERT INTO owners VALUES (?)", SHARED_KEY);
    } catch (SQLException exception) {
      throw new IllegalStateException("cannot create the scratch tables", exception);
    }
  }

  /** Calls {@code roundListener} after each round of statements, until {@code isStopped}. */
  void runRounds(BooleanSupplier isStopped, Runnable roundListener) {
    long key = (clientIndex + 1L) * KEYS_PER_CLIENT;
    while (!isStopped.getAsBoolean()) {
      try (var _ = openConnection()) {
        for (int round = 0; round < ROUNDS_PER_CONNECTION && !isStopped.getAsBoolean(); round++) {
          key += KEYS_PER_ROUND;
          insertRows(key);
          readRows(key - KEYS_PER_ROUND);
          updateRows(key);
          readRows(key);
          deleteRows(key - RETAINED_ROUND_COUNT * KEYS_PER_ROUND);
          roundListener.run();
        }
      } catch (SQLException exception) {
        if (!SqlState.SERIALIZATION_FAILURE.getCode().equals(exception.getSQLState())) {
          throw new IllegalStateException(
              "clientIndex=%d failed at key=%d".formatted(clientIndex, key), exception);
        }
      }
    }
  }

  private void insertRows(long key) throws SQLException {
    executeStatement(
        "INSERT INTO roots VALUES (?, ?, ?)", key, "root " + key, BigDecimal.valueOf(key, 2));
    executeStatement("INSERT INTO owners (id) VALUES (?) ON CONFLICT DO NOTHING", (int) key);
    executeStatement(
        "INSERT INTO branches VALUES (?, ?, ?, 0, ?)", key, key, (int) key, createText(key));
    executeStatement(
        "INSERT INTO leaves VALUES (?, ?, ?, ?, ?)", createUuid(key), key, key, "leaf", true);
    executeStatement("BEGIN");
    executeStatement(
        "INSERT INTO branches (id, root_id, revision) VALUES (?, ?, 0), (?, ?, 0)",
        key + 1,
        key,
        key + 2,
        key);
    executeStatement(
        "INSERT INTO leaves VALUES (?, ?, ?) RETURNING created_at",
        createUuid(key),
        key + 1,
        key + 1);
    executeStatement("SELECT revision FROM branches WHERE id = ? FOR UPDATE", key);
    executeStatement("COMMIT");
  }

  private void readRows(long key) throws SQLException {
    executeStatement("SELECT * FROM branches WHERE id = ?", key);
    executeStatement(
        "SELECT * FROM branches WHERE root_id = ? ORDER BY id DESC LIMIT 10",
        key % 4 == 0 ? SHARED_KEY : key);
    executeStatement("SELECT revision FROM owners WHERE id = ?", key % 2 == 0 ? SHARED_KEY : key);
    switch ((int) (key % 4)) {
      case 0 ->
          executeStatement("SELECT * FROM leaves WHERE tenant_id = ? ORDER BY id", createUuid(key));
      case 1 -> executeStatement("SELECT id FROM branches WHERE root_id = ? ORDER BY id", key);
      case 2 ->
          executeStatement("SELECT count(*) FROM leaves WHERE branch_id = ? AND is_open", key);
      default ->
          executeStatement(
              "SELECT r.amount, b.id FROM roots r JOIN branches b ON root_id = r.id WHERE name = ?",
              "root " + key);
    }
  }

  private void updateRows(long key) throws SQLException {
    executeStatement(
        "UPDATE branches SET body = ?, revision = ? WHERE id = ?", createText(key + 1), 1, key);
    executeStatement("UPDATE branches SET root_id = ? WHERE id = ?", SHARED_KEY, key + 1);
    executeStatement("UPDATE branches SET owner_id = ? WHERE id = ?", (int) key, key + 2);
    executeStatement(
        "UPDATE owners SET revision = revision + 1 WHERE id = ?", key % 4 == 0 ? SHARED_KEY : key);
  }

  private void deleteRows(long key) throws SQLException {
    executeStatement(
        "DELETE FROM leaves WHERE tenant_id = ? AND id = ?", createUuid(key), key + key % 2);
    executeStatement("DELETE FROM branches WHERE id = ?", key + 1);
    executeStatement("DELETE FROM owners WHERE id = ?", (int) key);
    executeStatement("DELETE FROM roots WHERE id = ?", key);
  }

  private static String createText(long key) {
    return "text ".repeat((int) (key % 40));
  }

  private static UUID createUuid(long key) {
    return new UUID(key, key);
  }

  private Connection openConnection() throws SQLException {
    connection = cluster.openConnection(clientIndex, URL_PARAMETERS.get(formatIndex));
    return connection;
  }

  /** The driver caches the prepared statements of a connection. */
  private void executeStatement(String sql, Object... parameters) throws SQLException {
    try (PreparedStatement statement = requireNonNull(connection).prepareStatement(sql)) {
      for (int index = 0; index < parameters.length; index++) {
        Object value = parameters[index];
        statement.setObject(index + 1, formatIndex == TEXT_FORMAT_INDEX ? value.toString() : value);
      }
      statement.execute();
    }
  }
}
