package io.kindb.simulator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.kindb.catalog.SqlException;
import io.kindb.catalog.SqlState;
import io.kindb.catalog.Table;
import io.kindb.control.metadata.MetadataRequest;
import io.kindb.control.stream.DecodedTransaction;
import io.kindb.control.stream.LoggedTransaction;
import io.kindb.control.stream.ReplicationSlots;
import io.kindb.control.stream.SlotReader;
import io.kindb.partition.protocol.PartitionRequest;
import io.kindb.partition.protocol.RowEvent;
import io.kindb.runtime.Promise;
import io.kindb.simulator.cluster.SimulatedConnection;
import io.kindb.simulator.cluster.SqlResult;
import io.kindb.testing.ExpectedFailure;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A stream waits for the children of a row that it cannot delay, whatever happens meanwhile. */
class JoinedTransactionTest extends SlotTestBase {
  private static final List<String> CASCADE_AND_UPDATE =
      List.of("DELETE comments 3", "DELETE tasks 2", "DELETE projects 1", "UPDATE users 4");

  @BeforeEach
  void createTables() {
    connection.query(
        """
        CREATE TABLE users (id int PRIMARY KEY);
        CREATE TABLE projects (id int PRIMARY KEY, owner_id int REFERENCES users);
        CREATE TABLE tasks (id int PRIMARY KEY, project_id int REFERENCES projects ON DELETE CASCADE);
        CREATE TABLE comments (id int PRIMARY KEY, task_id int REFERENCES tasks ON DELETE CASCADE);
        CREATE TABLE notes (id int PRIMARY KEY, price int);
        CREATE PUBLICATION feed FOR ALL TABLES""");
    connection.query(
        """
        INSERT INTO users VALUES (1); INSERT INTO projects VALUES (1, 1);
        INSERT INTO tasks VALUES (2, 1); INSERT INTO comments VALUES (3, 2)""");
    createSlot();
  }

  @Test
  void renamedTableHasItsLastNamesThroughout() {
    beginCascadeAndUpdateKey();
    connection.query("INSERT INTO notes VALUES (5, 50)");
    connection.query("ALTER TABLE notes RENAME TO memos");
    connection.query("ALTER TABLE memos RENAME price TO cost");
    connection.query("INSERT INTO memos VALUES (6, 60)");
    finishCascade();

    assertThat(readTransactions(1, openSlot(1)))
        .containsExactly(appendChanges("INSERT memos 5", "INSERT memos 6"));
    DecodedTransaction.Change first =
        readDecodedTransactions(1, openSlot(1)).getFirst().changes().get(4);
    assertThat(first.table().getTable().columns().get(1).name()).isEqualTo("cost");
    assertThat(first.decodeNewRow().values()).containsExactly(5L, 50L);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          ALTER TABLE projects RENAME TO boards | INSERT INTO boards VALUES (9)
          ALTER TABLE projects RENAME id TO number | INSERT INTO projects VALUES (9)
          INSERT INTO projects VALUES (9); ALTER TABLE projects RENAME id TO number; ALTER TABLE projects RENAME TO boards | SELECT 1
          """)
  void deleteThatARenameReleasesHasTheNamesOfItsTransaction(String rename, String write) {
    deleteDuringRename(rename);
    connection.query(write);

    List<DecodedTransaction.Change> changes =
        readDecodedTransactions(1, openSlot(1)).getLast().changes();
    assertThat(changes).hasSize(3);
    assertThat(formatNames(changes.get(1))).isEqualTo(formatNames(changes.getLast()));
  }

  @ParameterizedTest
  @CsvSource({"memos, DELETE boards 1", "users, DELETE projects 1"})
  void releasedDeleteHasItsNewNameOnlyBesideAnotherNewName(String tableName, String expected) {
    deleteDuringRename("ALTER TABLE projects RENAME TO boards; ALTER TABLE notes RENAME TO memos");
    connection.query("INSERT INTO %s VALUES (9)".formatted(tableName));
    assertThat(readTransactions(1, openSlot(1)).getLast())
        .containsExactly("DELETE tasks 2", expected, "INSERT %s 9".formatted(tableName));
  }

  @Test
  @ExpectedFailure("a joined transaction gives a table the names of its own last write")
  void tablesThatOneBlockRenamesHaveTheirNewNamesInAJoinedTransaction() {
    connection.query("CREATE TABLE tags (id int PRIMARY KEY)");
    beginCascadeAndUpdateKey();
    connection.query("INSERT INTO tags VALUES (5)");
    connection.query("ALTER TABLE tags RENAME TO labels; ALTER TABLE notes RENAME TO memos");
    connection.query("INSERT INTO memos VALUES (6)");
    finishCascade();

    assertThat(readChanges(1, openSlot(1)))
        .isEqualTo(appendChanges("INSERT labels 5", "INSERT memos 6"));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "ALTER TABLE notes ALTER id TYPE bigint USING id + 0",
        "ALTER TABLE notes ADD token uuid DEFAULT gen_random_uuid()"
      })
  void childrenPrecedeAnUpdatedKeyAcrossARewrite(String ddl) {
    beginCascadeAndUpdateKey();
    connection.query("INSERT INTO notes VALUES (5, 50)");
    connection.query(ddl);
    connection.query("DELETE FROM notes");
    finishCascade();

    assertThat(readChanges(1, openSlot(1)))
        .isEqualTo(appendChanges("INSERT notes 5", "DELETE notes 5"));
  }

  @Test
  void truncateKeepsItsPositionAmongTheWaitingWrites() {
    beginCascadeAndUpdateKey();
    connection.query("INSERT INTO notes VALUES (5, 50)");
    connection.query("TRUNCATE notes");
    connection.query("INSERT INTO notes VALUES (6, 60)");
    finishCascade();

    assertThat(readTransactions(1, openSlot(1)))
        .containsExactly(appendChanges("INSERT notes 5"), List.of("INSERT notes 6"));
    List<DecodedTransaction> parts = readDecodedTransactions(1, openSlot(1));
    assertThat(parts).map(DecodedTransaction::isContinued).containsExactly(true, false);
    assertThat(parts).map(part -> part.truncatedTables().size()).containsExactly(0, 1);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "ALTER TABLE notes ALTER price TYPE numeric USING price / 100.0",
        "DROP TABLE notes; CREATE TABLE notes (id int PRIMARY KEY, price int)",
        "TRUNCATE notes; ALTER TABLE notes RENAME price TO cost"
      })
  void writesThatFitNoSingleSchemaFailUntilTheConsumerAcceptsCommitOrder(String ddl) {
    beginCascadeAndUpdateKey();
    connection.query("INSERT INTO notes VALUES (5, 50)");
    connection.query(ddl);
    connection.query("INSERT INTO notes VALUES (6, 60)");
    finishCascade();

    assertThatThrownBy(() -> readChanges(1, openSlot(1)))
        .isInstanceOfSatisfying(
            SqlException.class,
            error -> assertThat(error.getSqlState()).isEqualTo(SqlState.FEATURE_NOT_SUPPORTED));
    joinsTransactions = false;
    assertThat(readChanges(1, openSlot(1)))
        .containsExactlyInAnyOrderElementsOf(appendChanges("INSERT notes 5", "INSERT notes 6"));
  }

  @Test
  void rewriteIsSentDuringALargeCascadeWhoseReleasedRowsHaveNoChildren() {
    beginLargeCascade(/* labelId= */ "NULL");
    connection.query("INSERT INTO notes VALUES (5, 50)");
    connection.query("ALTER TABLE notes ALTER price TYPE numeric USING price / 100.0");
    connection.query("INSERT INTO notes VALUES (6, 60)");
    assertThat(connection.query("TABLE kindb.cascades")).isNotEmpty();
    finishCascade();

    assertThat(readTransactions(1, openSlot(1)))
        .containsSubsequence(List.of("INSERT notes 5"), List.of("INSERT notes 6"));
  }

  @Test
  void childrenPrecedeReleasedRowsWhoseKeysExceedTheLimit() {
    beginLargeCascade(/* labelId= */ "i * 100");
    finishCascade();

    List<String> changes = readChanges(1, openSlot(1));
    for (int id = 100; id <= 13_000; id += 100) {
      assertThat(changes.indexOf("DELETE comments " + id))
          .isBetween(0, changes.indexOf("DELETE labels " + id));
    }
  }

  @Test
  void transactionsAreNotJoinedIfOnlyTheTombstonesOfACascadeRemain() {
    connection.query("BEGIN; DELETE FROM projects; COMMIT");
    connection.query("UPDATE users SET id = 4");
    connection.query("INSERT INTO notes VALUES (5, 50)");

    assertThat(readChanges(1, openSlot(1))).isEqualTo(appendChanges("INSERT notes 5"));
    assertThat(readTransactions(1, openSlot(1))).endsWith(List.of("INSERT notes 5"));
  }

  @Test
  void waitOutlastsTheEndOfAnotherCascade() {
    SimulatedConnection locker = cluster.connect(2);
    locker.query("BEGIN; SELECT * FROM comments FOR UPDATE");
    connection.query("SET cascade_wait = 0");
    connection.query("DELETE FROM projects");
    simulation.runFor(1_000);
    connection.query("UPDATE users SET id = 4");
    connection.query("INSERT INTO projects VALUES (7); INSERT INTO tasks VALUES (8, 7)");
    connection.query("BEGIN; DELETE FROM projects; COMMIT");
    simulation.runFor(1_000);
    locker.query("COMMIT");
    finishCascade();

    assertThat(readChanges(1, openSlot(1))).containsSubsequence(CASCADE_AND_UPDATE);
  }

  @Test
  void updatedChildPrecedesItsParentWhoseKeyWasReused() {
    assertUpdatedChildPrecedesItsParent("body = 'x'");
  }

  @Test
  void childWithAnotherNewReferencePrecedesItsParentWhoseKeyWasReused() {
    connection.query(
        "CREATE TABLE owners (id int PRIMARY KEY); ALTER TABLE comments ADD owner_id int REFERENCES owners");
    connection.query("INSERT INTO owners VALUES (1)");

    assertUpdatedChildPrecedesItsParent("owner_id = 1");
  }

  @ParameterizedTest
  @ValueSource(strings = {"NULL", "8"})
  void updateThatRemovesAReferencePrecedesItsParentWhoseKeyWasReused(String labelId) {
    assertThat(reuseKeyAndUpdateChild("INSERT INTO labels VALUES (8)", "label_id = " + labelId))
        .containsSubsequence("UPDATE comments 3", "DELETE labels 7", "INSERT labels 7");
  }

  @Test
  void childThatReferencesTheNewRowOfAReusedKeyFollowsIt() {
    assertThat(
            reuseKeyAndUpdateChild("SELECT 1", "label_id = NULL; UPDATE comments SET label_id = 7"))
        .containsExactlyInAnyOrder(
            "UPDATE comments 3",
            "DELETE labels 7",
            "INSERT labels 7",
            "UPDATE comments 3",
            "DELETE comments 3",
            "DELETE tasks 2",
            "DELETE projects 1")
        .containsSubsequence(
            "UPDATE comments 3",
            "DELETE labels 7",
            "INSERT labels 7",
            "UPDATE comments 3",
            "DELETE comments 3");
  }

  @Test
  void newChildPrecedesTheRowThatItReferencedBeforeItsKeyWasReused() {
    connection.query(
        "ALTER TABLE notes ADD user_id int REFERENCES users DEFERRABLE INITIALLY DEFERRED");
    connection.query("INSERT INTO users VALUES (7)");
    connection.query(
        """
        BEGIN; INSERT INTO notes VALUES (5, 50, 7); DELETE FROM users WHERE id = 7;
        INSERT INTO users VALUES (7); DELETE FROM notes; COMMIT""");

    assertThat(readTransactions(1, openSlot(1)).getLast())
        .containsExactly("INSERT notes 5", "DELETE notes 5", "DELETE users 7", "INSERT users 7");
  }

  private void assertUpdatedChildPrecedesItsParent(String assignment) {
    assertThat(reuseKeyAndUpdateChild("SELECT 1", assignment))
        .containsSubsequence("DELETE comments 3", "DELETE labels 7", "INSERT labels 7");
  }

  /** Returns the changes from the cascade on, which follows the statement {@code setup}. */
  private List<String> reuseKeyAndUpdateChild(String setup, String assignment) {
    connection.query(
        """
        CREATE TABLE labels (id int PRIMARY KEY, project_id int REFERENCES projects ON DELETE CASCADE);
        ALTER TABLE comments ADD label_id int REFERENCES labels, ADD body text""");
    connection.query("INSERT INTO labels VALUES (7, 1); UPDATE comments SET label_id = 7");
    connection.query(setup);
    long startLsn = readDecodedTransactions(1, openSlot(1)).getLast().source().getEndLsn();
    SimulatedConnection locker = cluster.connect(2);
    locker.query("BEGIN; SELECT * FROM comments FOR UPDATE");
    connection.query("SET cascade_wait = 0");
    connection.query("DELETE FROM projects");
    simulation.runFor(1_000);
    connection.query("INSERT INTO labels VALUES (7)");
    locker.query("UPDATE comments SET %s; COMMIT".formatted(assignment));
    finishCascade();
    return readChanges(1, openSlot(1, startLsn));
  }

  @Test
  void streamAdvancesWhileEachWaitOverlapsTheNext() {
    SlotReader reader = openSlot(1);
    var sentLsns = new ArrayList<Long>();
    connection.query("SET cascade_wait = 0");
    for (int id = 10; id < 40; id++) {
      stallCascades(/* delayMillis= */ 50);
      connection.query("DELETE FROM projects");
      connection.query("UPDATE users SET id = " + id);
      connection.query(
          "INSERT INTO projects VALUES (%d, %1$d); INSERT INTO tasks VALUES (%1$d, %1$d)"
              .formatted(id));
      simulation.runFor(60);
      sentLsns.add(runOnNode(1, _ -> reader.readTransactions(_ -> Promise.done())));
    }
    confirmAndClose(1, reader, sentLsns.get(20));

    assertThat(sentLsns.getLast()).isGreaterThan(sentLsns.get(15));
    assertThat(runOnNode(1, ReplicationSlots::listSlots).getFirst().position().lsn())
        .isGreaterThan(sentLsns.get(5));
    finishCascade();
    assertThat(readChanges(2, openSlot(2)))
        .doesNotHaveDuplicates()
        .doesNotContain("INSERT projects 10")
        .containsSubsequence("DELETE tasks 38", "DELETE projects 38", "INSERT projects 39");
  }

  @Test
  void childrenPrecedeAnUpdatedKeyAcross700000Writes() {
    enlargeConsumerNode();
    connection.query(
        "CREATE TABLE events (id int PRIMARY KEY); INSERT INTO events SELECT generate_series(1, 7000)");
    beginCascadeAndUpdateKey();
    for (int count = 0; count < 100; count++) {
      connection.query("UPDATE events SET id = id + 7000");
    }
    finishCascade();

    List<String> changes = readChanges(1, openSlot(1));
    assertThat(changes).hasSize(707_004);
    assertThat(changes.subList(7_000, 7_004)).isEqualTo(CASCADE_AND_UPDATE);
    simulation.runFor(1_000);
    assertThat(cluster.getMachine(1).getProcess().getDisk().listFiles("spill")).isEmpty();
  }

  @Test
  void childrenPrecedeAnUpdatedKeyAcrossASlotThatWasAlreadyBeingCreated() {
    createSlotAcrossCascade("other");
    finishCascade();

    assertThat(readTransactions(1, openSlot(1))).containsExactly(CASCADE_AND_UPDATE);
  }

  @Test
  void snapshotOfATableCopyIsRefusedWithinAJoinedTransaction() {
    assertThatThrownBy(() -> createSlotAcrossCascade("pg_1_sync_2_3"))
        .isInstanceOfSatisfying(
            SqlException.class,
            error -> assertThat(error.getSqlState()).isEqualTo(SqlState.SERIALIZATION_FAILURE));
    finishCascade();
    connection.query("SELECT pg_create_logical_replication_slot('pg_1_sync_2_3', 'pgoutput')");
    assertThat(readTransactions(1, openSlot(1))).containsExactly(CASCADE_AND_UPDATE);
  }

  /** A subscriber's restarted worker may end the copy at the LSN from which it resumes. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void tableCopyResumesWithinAJoinedTransactionOnlyAfterItsConfirmation(boolean isCopyConfirmed) {
    String copyName = "pg_1_sync_2_3";
    connection.query("SET kindb.stream_order = 'commit'");
    connection.query(
        "SELECT pg_create_logical_replication_slot('%s', 'pgoutput')".formatted(copyName));
    beginCascadeAndUpdateKey();
    connection.query("INSERT INTO notes VALUES (5, 50)");
    connection.query("INSERT INTO notes VALUES (6, 60)");
    finishCascade();
    SlotReader mainReader = openSlot(1);
    LoggedTransaction joined = readDecodedTransactions(1, mainReader).getFirst().source();
    SlotReader copyReader = openSlot(2, copyName, /* startLsn= */ 0);
    long originLsn =
        readDecodedTransactions(2, copyReader).stream()
            .filter(
                transaction ->
                    transaction.changes().stream()
                        .anyMatch(change -> change.table().getTable().name().equals("notes")))
            .findFirst()
            .orElseThrow()
            .source()
            .getEndLsn();
    confirmAndClose(2, copyReader, isCopyConfirmed ? originLsn : 0);

    assertThatThrownBy(() -> openSlot(2, copyName, originLsn))
        .isInstanceOfSatisfying(
            SqlException.class,
            error -> assertThat(error.getSqlState()).isEqualTo(SqlState.SERIALIZATION_FAILURE));
    assertThat(readChanges(2, openSlot(2, copyName, joined.getEndLsn()))).isEmpty();
    confirmAndClose(1, mainReader, joined.getEndLsn());
    assertThat(readChanges(2, openSlot(2, copyName, originLsn)))
        .startsWith("INSERT notes 6")
        .doesNotContain("INSERT notes 5");
  }

  @Test
  void tableCopyDoesNotResumeWithinAJoinedTransactionOfADisconnectedSlot() {
    connection.query("SELECT pg_create_logical_replication_slot('pg_1_sync_2_3', 'pgoutput')");
    beginCascadeAndUpdateKey();
    finishCascade();
    SlotReader mainReader = openSlot(1);
    long originLsn = readDecodedTransactions(1, mainReader).getFirst().source().commitLsn();
    confirmAndClose(1, mainReader, /* lsn= */ 0);
    connection.query("SELECT pg_create_logical_replication_slot('other', 'pgoutput')");

    assertThatThrownBy(() -> openSlot(2, "pg_1_sync_2_3", originLsn))
        .isInstanceOf(SqlException.class);
  }

  /** After a reconnection, a subscriber may end a table's copy at the confirmed LSN. */
  @Test
  void confirmedLsnStaysAtTheBeginOfAPartlyReceivedJoinedTransaction() {
    beginCascadeAndUpdateKey();
    finishCascade();
    SlotReader reader = openSlot(1);
    LoggedTransaction joined = readDecodedTransactions(1, reader).getFirst().source();

    confirmAndClose(1, reader, joined.commitLsn());

    SlotReader nextReader = openSlot(2);
    assertThat(nextReader.getConfirmedLsn()).isEqualTo(joined.beginLsn());
    assertThat(readTransactions(2, nextReader)).containsExactly(CASCADE_AND_UPDATE);
    confirmAndClose(2, nextReader, joined.getEndLsn());
    assertThat(openSlot(1).getConfirmedLsn()).isEqualTo(joined.getEndLsn());
  }

  /**
   * An apply worker that fails at its first transaction reports its flushed LSN only once, before
   * the reader has decoded anything. A table's copy may wait for that confirmation.
   */
  @Test
  void earlyConfirmationOfTheStartLsnCountsOnceItIsDecoded() {
    beginCascadeAndUpdateKey();
    finishCascade();
    SlotReader reader = openSlot(1);
    long originLsn = readDecodedTransactions(1, reader).getFirst().source().getEndLsn();
    confirmAndClose(1, reader, /* lsn= */ 0);
    connection.query("INSERT INTO notes VALUES (5, 50)");

    SlotReader nextReader = openSlot(2, originLsn);
    runOnNode(
        2,
        _ -> {
          nextReader.confirmLsn(Long.MAX_VALUE);
          return Promise.done();
        });
    assertThat(readChanges(2, nextReader)).containsExactly("INSERT notes 5");
    confirmAndClose(2, nextReader, /* lsn= */ 0);

    assertThat(openSlot(1).getConfirmedLsn()).isEqualTo(originLsn);
  }

  /**
   * Each row of the cascade is a direct child of its root, and the last ones reference the first.
   */
  @Test
  void rowUnderANoActionKeyFollowsItsChildrenAfterItsRootWasReleased() {
    connection.query(
        """
        CREATE TABLE labels (id int PRIMARY KEY, project_id int REFERENCES projects ON DELETE CASCADE);
        CREATE TABLE marks (id int PRIMARY KEY, label_id int REFERENCES labels,
          project_id int REFERENCES projects ON DELETE CASCADE)""");
    connection.query(
        """
        DELETE FROM tasks; INSERT INTO labels SELECT generate_series(1, 40), 1;
        INSERT INTO marks SELECT i, i, 1 FROM generate_series(1, 40) i""");
    beginCascadeAndUpdateKey();
    finishCascade();

    List<String> changes = readChanges(1, openSlot(1));
    for (int id = 1; id <= 40; id++) {
      assertThat(changes).containsSubsequence("DELETE marks " + id, "DELETE labels " + id);
    }
  }

  /** The cascade begins after the rename has looked for cascades, and its tombstone outlasts it. */
  private void deleteDuringRename(String rename) {
    simulation.setCallDelay(
        request ->
            request instanceof MetadataRequest.StartJob
                    || request instanceof MetadataRequest.StartBatch
                ? 300
                : 0);
    Promise<SqlResult> renaming = cluster.connect(2).execute(rename);
    simulation.runFor(280);
    connection.query("BEGIN; DELETE FROM projects; COMMIT");
    simulation.await(renaming).requireSuccess();
  }

  /**
   * Deletes more labels than a stream can delay, or track by their keys. The cascade reaches the
   * comments only after a chain of tasks. They reference the expression {@code labelId}.
   */
  private void beginLargeCascade(String labelId) {
    enlargeConsumerNode();
    connection.query(
        """
        CREATE TABLE labels (id int PRIMARY KEY,
          project_id int REFERENCES projects ON DELETE CASCADE, body text);
        ALTER TABLE tasks ADD parent_id int REFERENCES tasks ON DELETE CASCADE;
        ALTER TABLE comments ADD label_id int REFERENCES labels""");
    for (int firstId = 1; firstId <= 13_000; firstId += 100) {
      connection.query(
          "INSERT INTO labels SELECT i, 1, repeat('x', 4000) FROM generate_series(%d, %d) i"
              .formatted(firstId, firstId + 99));
    }
    connection.query("INSERT INTO tasks SELECT i, NULL, i - 1 FROM generate_series(3, 900) i");
    connection.query(
        "INSERT INTO comments SELECT i * 100, 900, %s FROM generate_series(1, 130) i"
            .formatted(labelId));
    stallCascades(/* delayMillis= */ 50);
    connection.query("SET cascade_wait = 0");
    connection.query("DELETE FROM projects");
    simulation.runFor(10_000);
  }

  private void enlargeConsumerNode() {
    cluster.killNode(1);
    cluster.getMachine(1).setMemoryBudgetBytes(256 << 20);
    cluster.startNode(1);
    cluster.waitUntilReady();
  }

  private void confirmAndClose(int nodeIndex, SlotReader reader, long lsn) {
    runOnNode(
        nodeIndex,
        _ -> {
          reader.confirmLsn(lsn);
          return reader.close();
        });
  }

  private void beginCascadeAndUpdateKey() {
    deleteWithStalledCascade("DELETE FROM projects");
    connection.query("UPDATE users SET id = 4");
  }

  /** The cascade begins after the creation, and continues for two seconds after its snapshot. */
  private void createSlotAcrossCascade(String slotName) {
    simulation.setCallDelay(
        request ->
            request instanceof PartitionRequest.Envelope envelope
                    && envelope.request() instanceof PartitionRequest.AcquireLogHold
                ? 1_000
                : 0);
    SimulatedConnection creator = cluster.connect(2);
    Promise<SqlResult> creation =
        creator.execute(
            "SELECT pg_create_logical_replication_slot('%s', 'pgoutput')".formatted(slotName));
    simulation.runFor(500);
    beginCascadeAndUpdateKey();
    simulation.schedule(3_000, () -> simulation.setCallDelay(_ -> 0));
    simulation.await(creation).requireSuccess();
  }

  private static List<String> formatNames(DecodedTransaction.Change change) {
    Table table = change.table().getTable();
    RowEvent.Target target = change.target();
    return List.of(
        target == null ? table.name() : target.tableName(), table.columns().getFirst().name());
  }

  private static List<String> appendChanges(String... changes) {
    return Stream.concat(CASCADE_AND_UPDATE.stream(), Stream.of(changes)).toList();
  }
}
