package io.kindb.simulator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.kindb.catalog.SqlException;
import io.kindb.catalog.SqlState;
import io.kindb.control.stream.DecodedTransaction;
import io.kindb.control.stream.SlotReader;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A slot sends what each statement has done, as it was published at that time. */
class StreamEventTest extends SlotTestBase {
  @BeforeEach
  void createTables() {
    connection.query(
        """
        CREATE TABLE lists (id int PRIMARY KEY, position int UNIQUE);
        CREATE TABLE cards (id int PRIMARY KEY, list_id int REFERENCES lists ON DELETE CASCADE ON UPDATE CASCADE);
        INSERT INTO lists VALUES (1, 1), (2, 2); INSERT INTO cards VALUES (3, 1);
        CREATE PUBLICATION feed FOR TABLE lists, cards""");
    createSlot();
  }

  @Test
  void newPrimaryKeyIsAnUpdateThatPrecedesItsChildren() {
    connection.query("UPDATE lists SET id = 10 WHERE id = 1");

    assertThat(readEvents()).containsExactly("lists [1, 1] [10, 1]", "cards [3, 1] [3, 10]");
  }

  @Test
  void nestedStatementsKeepTheOrderOfForeignKeys() {
    connection.query(
        """
        CREATE TABLE folders (id int PRIMARY KEY, parent_id int REFERENCES folders ON DELETE CASCADE);
        CREATE FUNCTION count_locked() RETURNS bigint LANGUAGE sql
          AS 'SELECT count(*) FROM (SELECT FROM folders FOR UPDATE) locked';
        ALTER PUBLICATION feed ADD TABLE folders""");
    connection.query(
        "INSERT INTO folders VALUES (2, 1), (1, NULL), (3, 2) RETURNING count_locked()");
    connection.query("DELETE FROM folders WHERE id = 1 RETURNING count_locked()");

    assertThat(readEvents())
        .containsExactly(
            "folders - [1, null]",
            "folders - [2, 1]",
            "folders - [3, 2]",
            "folders [3, 2] -",
            "folders [2, 1] -",
            "folders [1, null] -");
  }

  @Test
  void rowsThatTakeTheirNeighborsKeysAreUpdatedInThatOrder() {
    connection.query("UPDATE lists SET id = id + 1");

    assertThat(readEvents())
        .containsExactly("lists [2, 2] [3, 2]", "lists [1, 1] [2, 1]", "cards [3, 1] [3, 2]");
  }

  @Test
  void exchangeThroughASpareValueHasAllItsUpdates() {
    connection.query(
        """
        UPDATE lists SET position = 0 WHERE id = 1; UPDATE lists SET position = 1 WHERE id = 2;
        UPDATE lists SET position = 2 WHERE id = 1""");

    assertThat(readEvents())
        .containsExactly("lists [1, 1] [1, 0]", "lists [2, 2] [2, 1]", "lists [1, 0] [1, 2]");
  }

  @Test
  void exchangeInOneStatementPassesThroughNull() {
    connection.query("UPDATE lists SET position = 3 - position");

    assertThat(readEvents())
        .isIn(
            List.of("lists [1, 1] [1, null]", "lists [2, 2] [2, 1]", "lists [1, null] [1, 2]"),
            List.of("lists [2, 2] [2, null]", "lists [1, 1] [1, 2]", "lists [2, null] [2, 1]"));
  }

  @Test
  void exchangeOfSeveralKeysInOneStatementNeverRepeatsAKey() {
    connection.query(
        """
        CREATE TABLE seats (id int PRIMARY KEY, name text NOT NULL UNIQUE, rank int NOT NULL UNIQUE CHECK (rank >= 0));
        ALTER PUBLICATION feed ADD TABLE seats""");
    connection.query("INSERT INTO seats SELECT i, i, i FROM generate_series(0, 11) i");
    connection.query("UPDATE seats SET id = 11 - id, name = (id + 1) % 12, rank = (rank * 5) % 12");

    assertSeatsNeverRepeatAKey();
  }

  @ParameterizedTest
  @CsvSource({"BEFORE, false", "BEFORE, true", "AFTER, false", "AFTER, true"})
  void statementWithATriggerNeverRepeatsAKey(String timing, boolean writesSeats) {
    connection.query(
        """
        CREATE TABLE seats (id int PRIMARY KEY, name text UNIQUE, rank int UNIQUE);
        CREATE TABLE counts (total bigint); ALTER PUBLICATION feed ADD TABLE seats;
        CREATE FUNCTION count_seats() RETURNS trigger LANGUAGE plpgsql
          AS 'BEGIN INSERT INTO counts SELECT count(*) FROM seats; %s RETURN NEW; END';
        CREATE TRIGGER counter %s UPDATE ON seats FOR EACH ROW EXECUTE FUNCTION count_seats()"""
            .formatted(writesSeats ? "DELETE FROM seats WHERE id < 0;" : "", timing));
    connection.query("INSERT INTO seats SELECT i, i, i FROM generate_series(0, 11) i");
    for (String assignment : List.of("rank = rank + 1", "name = 11 - id", "id = id + 1")) {
      SqlException error = connection.awaitResult("UPDATE seats SET " + assignment).error();
      // The trigger's DELETE ends the write of each row, so its keys are checked at once.
      assertThat(error == null ? null : error.getSqlState())
          .isEqualTo(timing.equals("BEFORE") && writesSeats ? SqlState.UNIQUE_VIOLATION : null);
    }

    assertSeatsNeverRepeatAKey();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "varchar(3) | a | b",
        "char(20) | a | b",
        "bytea | a | b",
        "numeric(8, 2) | 1 | 2",
        "numeric(30, 20) | 1 | 2",
        "real | 1 | 2",
        "date | 2026-01-01 | 2026-01-02",
        "timestamptz(0) | 2026-01-01 | 2026-01-02"
      })
  void exchangeFindsATemporaryValueOfTheColumnsType(String type, String first, String second) {
    connection.query(
        """
        CREATE TABLE seats (id int PRIMARY KEY, name %s NOT NULL UNIQUE);
        INSERT INTO seats VALUES (1, '%s'), (2, '%s'); ALTER PUBLICATION feed ADD TABLE seats"""
            .formatted(type, first, second));
    connection.query("UPDATE seats SET name = (SELECT name FROM seats o WHERE o.id <> seats.id)");

    assertThat(readAllChanges())
        .map(change -> Arrays.deepToString(new Object[] {change.decodeNewRow().values()[1]}))
        .hasSize(3)
        .doesNotHaveDuplicates();
  }

  @Test
  void temporaryKeyPrefersAColumnWithoutAForeignKey() {
    createSeats("UNIQUE (list_id, rank)");
    connection.query("UPDATE seats SET list_id = 3 - list_id, rank = 3 - rank");

    assertThat(readAllChanges())
        .map(change -> change.decodeNewRow().values()[1])
        .containsOnly(1L, 2L);
  }

  @Test
  void temporaryKeyPrefersAnUnchangedColumnToAForeignKey() {
    createSeats("UNIQUE (list_id, rank)");
    connection.query("UPDATE seats SET rank = 1");
    connection.query("UPDATE seats SET list_id = 3 - list_id");

    assertThat(readAllChanges())
        .map(change -> change.decodeNewRow().values()[1])
        .hasSize(5)
        .containsOnly(1L, 2L);
  }

  @Test
  void updateCascadeGivesNoUnchangedColumnATemporaryValue() {
    connection.query(
        """
        CREATE TABLE seats (list_id int REFERENCES lists ON UPDATE CASCADE, rank int, PRIMARY KEY (list_id, rank));
        INSERT INTO seats VALUES (1, 1), (2, 1); ALTER PUBLICATION feed SET TABLE seats""");
    connection.query("UPDATE lists SET id = 3 - id");

    assertThat(readAllChanges()).map(change -> change.decodeNewRow().values()[1]).containsOnly(1L);
  }

  /** The second form also gives the commit another condition on the only free parent. */
  @ParameterizedTest
  @ValueSource(strings = {"", "; INSERT INTO cards VALUES (4, 40)"})
  void temporaryKeyOfAForeignKeyColumnHasAParent(String laterSql) {
    createSeats("UNIQUE (list_id)");
    connection.query("ALTER PUBLICATION feed DROP TABLE lists, cards, seats");
    connection.query("INSERT INTO lists SELECT generate_series(3, 40)");
    connection.query("INSERT INTO seats SELECT i, i, i FROM generate_series(3, 39) i");
    connection.query("ALTER PUBLICATION feed ADD TABLE seats");
    connection.query("UPDATE seats SET list_id = 3 - list_id WHERE id < 3" + laterSql);

    assertThat(readAllChanges())
        .map(change -> change.decodeNewRow().values()[1])
        .containsExactlyInAnyOrder(40L, 1L, 2L);
  }

  @Test
  void temporaryKeyCanBeThatOfARowWhichWasJustDeleted() {
    createSeats("UNIQUE (list_id)");
    connection.query("ALTER PUBLICATION feed DROP TABLE lists, cards");
    connection.query("INSERT INTO lists VALUES (3)");
    for (int id = 10; id < 20; id++) {
      connection.query("INSERT INTO seats VALUES (%d, 3, 3)".formatted(id));
      connection.query("DELETE FROM seats WHERE id = " + id);
      connection.query("UPDATE seats SET list_id = 3 - list_id");
    }

    assertThat(readAllChanges())
        .filteredOn(change -> change.oldValue() != null && change.newValue() != null)
        .map(change -> change.decodeNewRow().values()[1])
        .hasSize(30)
        .containsOnly(3L, 1L, 2L);
  }

  @Test
  void exchangeOfReferencesWithoutAFreeParentNeedsADeferredForeignKey() {
    createSeats("UNIQUE (list_id)");
    assertThat(executeForSqlState("UPDATE seats SET list_id = 3 - list_id")).isEqualTo("0A000");
    connection.query(
        "ALTER TABLE seats DROP CONSTRAINT seats_list_id_fkey, ADD FOREIGN KEY (list_id) REFERENCES lists INITIALLY DEFERRED");
    connection.query("UPDATE seats SET list_id = 3 - list_id");

    assertThat(readEvents()).hasSize(3);
  }

  @Test
  void temporaryRowCanBeItsOwnParent() {
    connection.query(
        """
        CREATE TABLE seats (rank int PRIMARY KEY REFERENCES seats);
        INSERT INTO seats VALUES (1), (2); ALTER PUBLICATION feed ADD TABLE seats""");
    connection.query("UPDATE seats SET rank = 3 - rank");

    assertThat(readEvents()).hasSize(3);
  }

  /** The table has all but one in 16 of the values that a temporary key can take. */
  @ParameterizedTest
  @ValueSource(strings = {"PRIMARY KEY", "NOT NULL UNIQUE"})
  void temporaryKeyDiffersFromEveryStoredKey(String constraint) {
    connection.query("CREATE TABLE seats (rank smallint %s)".formatted(constraint));
    connection.query("INSERT INTO seats SELECT generate_series(1, 20)");
    connection.query(
        "INSERT INTO seats SELECT i FROM generate_series(28000, 32767) i WHERE i % 16 > 0");
    connection.query("ALTER PUBLICATION feed ADD TABLE seats");
    connection.query("UPDATE seats SET rank = 21 - rank WHERE rank <= 20");

    assertThat(readAllChanges())
        .map(change -> (Long) change.decodeNewRow().values()[0])
        .filteredOn(rank -> rank > 20)
        .hasSize(10)
        .doesNotHaveDuplicates()
        .allMatch(rank -> rank % 16 == 0);
  }

  @Test
  void exchangeHasATemporaryKeyIfItsBlockDropsTheConstraint() {
    connection.query(
        "UPDATE lists SET position = 3 - position; ALTER TABLE lists DROP CONSTRAINT lists_position_key");

    assertThat(readEvents()).hasSize(3);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "ALTER TABLE seats DROP CONSTRAINT seats_rank_key",
        "ALTER TABLE seats DROP CONSTRAINT seats_rank_key, DROP CONSTRAINT seats_name_key",
        "ALTER TABLE seats DROP CONSTRAINT seats_rank_key; ALTER TABLE seats ADD UNIQUE (rank)",
        "SAVEPOINT undone; ALTER TABLE seats DROP CONSTRAINT seats_rank_key; ROLLBACK TO undone"
      })
  void updatesNeverRepeatAKeyThatTheirBlockDrops(String ddl) {
    connection.query(
        """
        CREATE TABLE seats (id int PRIMARY KEY, name text UNIQUE, rank int NOT NULL UNIQUE);
        ALTER PUBLICATION feed ADD TABLE seats""");
    connection.query("INSERT INTO seats SELECT i, i, i FROM generate_series(0, 11) i");
    connection.query(
        """
        BEGIN; UPDATE seats SET rank = rank + 1; UPDATE seats SET rank = rank - 1;
        UPDATE seats SET id = 11 - id, name = (id + 1) % 12, rank = (rank * 5 + 1) % 12;
        UPDATE seats SET rank = (rank + 1) % 12;"""
            + ddl
            + "; COMMIT");

    assertSeatsNeverRepeatAKey();
  }

  @Test
  void temporaryKeySatisfiesAConstraintThatItsBlockDrops() {
    createSeats("UNIQUE (rank)");
    connection.query(
        "UPDATE seats SET rank = 3 - rank; ALTER TABLE seats ALTER rank DROP NOT NULL");

    assertThat(readAllChanges())
        .map(change -> change.decodeNewRow().values()[2])
        .hasSize(3)
        .doesNotContainNull();
  }

  @ParameterizedTest
  @CsvSource({"rank, 2", "list_id, 3"})
  void blockMayDropAColumnAfterAnExchange(String columnName, int expectedChangeCount) {
    createSeats("UNIQUE (rank)");
    connection.query("UPDATE seats SET rank = 3 - rank; ALTER TABLE seats DROP " + columnName);

    assertThat(readAllChanges()).hasSize(expectedChangeCount);
  }

  @Test
  void exchangeNeedsNoTemporaryKeyForAConstraintThatItsBlockAddsLater() {
    createSeats("CHECK (id > 0)");
    connection.query(
        "UPDATE seats SET rank = 3 - rank; ALTER TABLE seats ADD CHECK (rank < 3), ADD UNIQUE (rank)");

    assertThat(readEvents())
        .containsExactlyInAnyOrder("seats [1, 1, 1] [1, 1, 2]", "seats [2, 2, 2] [2, 2, 1]");
  }

  @Test
  void cycleOfALaterKeyKeepsTheOrderOfAnEarlierOne() {
    connection.query(
        """
        CREATE TABLE seats (id int PRIMARY KEY, name text UNIQUE, rank int UNIQUE, slot int NOT NULL CHECK (slot < 12));
        ALTER PUBLICATION feed ADD TABLE seats""");
    connection.query("INSERT INTO seats SELECT i, i, i, i FROM generate_series(0, 11) i");
    connection.query(
        "UPDATE seats SET rank = rank + 1, slot = (slot + 5) % 12; ALTER TABLE seats ADD UNIQUE (slot)");

    assertSeatsNeverRepeatAKey();
  }

  @Test
  void exchangeWithoutAnyTemporaryKeyIsRefused() {
    connection.query("ALTER TABLE lists ALTER position SET NOT NULL, ADD CHECK (position < 3)");

    assertThat(executeForSqlState("UPDATE lists SET position = 3 - position")).isEqualTo("0A000");
    assertThat(connection.query("SELECT position FROM lists WHERE id = 1"))
        .containsExactly(List.of(1L));
  }

  @Test
  void rowThatIsWrittenAndDeletedHasEveryEvent() {
    connection.query("INSERT INTO cards VALUES (4); DELETE FROM cards WHERE id = 4");
    connection.query(
        """
        BEGIN; UPDATE cards SET list_id = 2; SAVEPOINT undone; UPDATE cards SET id = 9; ROLLBACK TO undone;
        DELETE FROM cards; INSERT INTO cards VALUES (3); COMMIT""");

    assertThat(readEvents())
        .containsExactly(
            "cards - [4, null]",
            "cards [4, null] -",
            "cards [3, 1] [3, 2]",
            "cards [3, 2] -",
            "cards - [3, null]");
  }

  @Test
  void updatedParentIsStillDeletedAfterItsChildren() {
    connection.query("UPDATE lists SET position = 5 WHERE id = 1; DELETE FROM lists WHERE id = 1");

    assertThat(readEvents())
        .containsExactly("lists [1, 1] [1, 5]", "cards [3, 1] -", "lists [1, 5] -");
  }

  @Test
  void insertsKeepTheirOrder() {
    connection.query("INSERT INTO cards SELECT generate_series(1000, 10, -1)");

    assertThat(readChanges(1, openSlot(1)))
        .isEqualTo(
            IntStream.rangeClosed(0, 990).mapToObj(n -> "INSERT cards " + (1000 - n)).toList());
  }

  @Test
  void writesOfABlockHaveThePublicationAndTheNameOfTheirStatement() {
    connection.query(
        """
        BEGIN; ALTER PUBLICATION feed DROP TABLE cards; DELETE FROM lists WHERE id = 1;
        ALTER PUBLICATION feed ADD TABLE cards; INSERT INTO cards VALUES (4);
        ALTER TABLE cards RENAME TO tickets; INSERT INTO tickets VALUES (5);
        ALTER PUBLICATION feed SET (publish = 'delete'); INSERT INTO tickets VALUES (6); COMMIT""");

    assertThat(readEvents())
        .containsExactly("lists [1, 1] -", "cards - [4, null]", "tickets - [5, null]");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "DELETE FROM cards; ALTER PUBLICATION feed DROP TABLE cards; ALTER TABLE cards ALTER id TYPE bigint USING id + 1",
        "TRUNCATE cards; DROP TABLE cards",
        "ALTER TABLE cards RENAME TO old; ALTER TABLE lists RENAME TO cards; INSERT INTO cards VALUES (5); ALTER TABLE cards RENAME TO lists; ALTER TABLE old RENAME TO cards; TRUNCATE cards",
        "INSERT INTO lists VALUES (5); ALTER TABLE lists RENAME TO old; ALTER TABLE cards RENAME TO lists; TRUNCATE lists",
        "TRUNCATE cards; INSERT INTO cards VALUES (4); ALTER TABLE cards RENAME TO old; CREATE TABLE cards (id int); ALTER PUBLICATION feed ADD TABLE cards; TRUNCATE cards",
        "INSERT INTO cards VALUES (4); DROP TABLE cards; CREATE TABLE cards (id int); ALTER PUBLICATION feed ADD TABLE cards; TRUNCATE cards",
        "TRUNCATE cards; ALTER TABLE cards RENAME TO tickets; TRUNCATE tickets",
        "TRUNCATE cards; ALTER PUBLICATION feed DROP TABLE cards"
      })
  void blockThatWouldDiscardAPublishedChangeIsRefused(String sql) {
    assertThat(executeForSqlState(sql)).isEqualTo("0A000");
    assertThat(connection.query("SELECT id FROM cards")).containsExactly(List.of(3L));
  }

  @Test
  void blockMayTruncateATableUnderANameThatHadNoWrites() {
    connection.query(
        """
        ALTER TABLE lists RENAME TO old; INSERT INTO old VALUES (5);
        ALTER TABLE cards RENAME TO lists; TRUNCATE lists""");

    assertThat(readEvents()).containsExactly("old - [5, null]");
  }

  @Test
  void writesPrecedeTheDropOfTheirTable() {
    connection.query(
        """
        BEGIN; INSERT INTO cards VALUES (4, 2); UPDATE cards SET id = id + 1; DELETE FROM lists WHERE id = 1;
        DROP TABLE cards; CREATE TABLE cards (id int PRIMARY KEY); ALTER PUBLICATION feed ADD TABLE cards;
        INSERT INTO cards VALUES (9); COMMIT""");

    assertThat(readEvents())
        .containsExactly(
            "cards - [4, 2]",
            "cards [4, 2] [5, 2]",
            "cards [3, 1] [4, 1]",
            "cards [4, 1] -",
            "lists [1, 1] -",
            "cards - [9]");
  }

  @Test
  void fullIdentityHasTheColumnsThatItsBlockDropsLater() {
    connection.query("ALTER TABLE cards REPLICA IDENTITY FULL, ADD rank int DEFAULT 7");
    connection.query(
        """
        INSERT INTO cards VALUES (4, 2, 8); UPDATE cards SET rank = 9 WHERE id = 4;
        DELETE FROM cards WHERE id = 3; ALTER TABLE cards DROP rank""");

    assertThat(readEvents())
        .containsExactly("cards - [4, 2, 8]", "cards [4, 2, 8] [4, 2, 9]", "cards [3, 1, 7] -");
  }

  @Test
  void droppedTableHasItsLastColumns() {
    connection.query(
        "ALTER TABLE cards ADD body text; UPDATE cards SET body = 'a'; DROP TABLE cards");

    assertThat(readEvents()).containsExactly("cards [3, 1, null] [3, 1, a]");
  }

  @Test
  void onlyAPublishedTruncateSupersedesTheWritesBeforeIt() {
    connection.query("INSERT INTO cards VALUES (4); TRUNCATE cards; INSERT INTO cards VALUES (5)");
    connection.query("ALTER PUBLICATION feed SET (publish = 'insert')");
    connection.query("INSERT INTO cards VALUES (6); TRUNCATE cards; INSERT INTO cards VALUES (7)");

    assertThat(readEvents())
        .containsExactly("cards - [5, null]", "cards - [6, null]", "cards - [7, null]");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void archiveSeesTwoCascadesInTheOrderOfTheirStatements(boolean nullsFirst) {
    connection.query(
        """
        ALTER TABLE cards ADD next_list_id int REFERENCES lists ON DELETE SET NULL;
        ALTER PUBLICATION feed SET (publish = 'update')""");
    connection.query("INSERT INTO cards SELECT i, 1, 2 FROM generate_series(10, 49) i");
    connection.query(
        "DELETE FROM lists WHERE id = %d; DELETE FROM lists WHERE id = %d"
            .formatted(nullsFirst ? 2 : 1, nullsFirst ? 1 : 2));

    assertThat(readEvents()).hasSize(nullsFirst ? 40 : 0);
  }

  @Test
  void blockMayUseAScratchTable() {
    connection.query("CREATE PUBLICATION everything FOR ALL TABLES");
    connection.query(
        """
        CREATE TABLE scratch (id int); INSERT INTO scratch VALUES (4);
        INSERT INTO cards SELECT id FROM scratch; DROP TABLE scratch""");

    assertThat(readEvents()).containsExactly("cards - [4, null]");
  }

  @Test
  void renamedPublicationLosesNoChange() {
    connection.query("ALTER PUBLICATION feed RENAME TO earlier");
    connection.query("INSERT INTO cards VALUES (4)");
    connection.query("ALTER PUBLICATION earlier RENAME TO feed");
    SlotReader reader = openSlot(1);
    connection.query("ALTER PUBLICATION feed RENAME TO later");
    connection.query("INSERT INTO cards VALUES (5)");

    assertThat(readChanges(1, reader)).containsExactly("INSERT cards 4", "INSERT cards 5");
  }

  @Test
  void changeWithoutItsPublicationFailsTheStream() {
    connection.query("DROP PUBLICATION feed");
    connection.query("INSERT INTO cards VALUES (4)");
    connection.query("CREATE PUBLICATION feed FOR TABLE cards");

    assertThatThrownBy(this::readEvents).hasMessageContaining("\"feed\" does not exist");
  }

  private void createSeats(String constraint) {
    connection.query(
        """
        CREATE TABLE seats (id int PRIMARY KEY, list_id int NOT NULL REFERENCES lists, rank int NOT NULL, %s);
        INSERT INTO seats VALUES (1, 1, 1), (2, 2, 2); ALTER PUBLICATION feed ADD TABLE seats"""
            .formatted(constraint));
  }

  private void assertSeatsNeverRepeatAKey() {
    var rows = new ArrayList<List<Object>>();
    for (DecodedTransaction.Change change : readAllChanges()) {
      if (change.oldValue() != null) {
        assertThat(rows.remove(Arrays.asList(change.decodeOldRow().values()))).isTrue();
      }
      rows.add(Arrays.asList(change.decodeNewRow().values()));
      IntStream.range(0, 3)
          .forEach(
              column ->
                  assertThat(rows)
                      .map(row -> row.get(column))
                      .filteredOn(Objects::nonNull)
                      .doesNotHaveDuplicates());
    }
    assertThat(rows).containsExactlyInAnyOrderElementsOf(connection.query("TABLE seats"));
  }

  private String executeForSqlState(String sql) {
    return connection.awaitResult(sql).error().getSqlState().getCode();
  }

  private List<DecodedTransaction.Change> readAllChanges() {
    return readDecodedTransactions(1, openSlot(1)).stream()
        .flatMap(transaction -> transaction.changes().stream())
        .toList();
  }

  private List<String> readEvents() {
    return readAllChanges().stream()
        .map(
            change ->
                "%s %s %s"
                    .formatted(
                        change.target() == null
                            ? change.table().getTable().name()
                            : change.target().tableName(),
                        change.oldValue() == null
                            ? "-"
                            : Arrays.toString(change.decodeOldRow().values()),
                        change.newValue() == null
                            ? "-"
                            : Arrays.toString(change.decodeNewRow().values())))
        .toList();
  }
}
