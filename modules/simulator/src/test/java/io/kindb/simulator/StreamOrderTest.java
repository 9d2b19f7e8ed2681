package io.kindb.simulator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.kindb.control.stream.DecodedTransaction;
import io.kindb.control.stream.LoggedTransaction;
import io.kindb.control.stream.Lsns;
import io.kindb.control.stream.ReplicationSlots;
import io.kindb.control.stream.SlotReader;
import io.kindb.runtime.Promise;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The order in which a slot keeps its consumer's foreign keys valid (L6). */
class StreamOrderTest extends SlotTestBase {
  @BeforeEach
  void createTables() {
    connection.query(
        """
        CREATE TABLE users (id int PRIMARY KEY, email text UNIQUE);
        CREATE TABLE projects (id int PRIMARY KEY, owner_id int REFERENCES users ON DELETE SET NULL);
        CREATE TABLE tasks (id int PRIMARY KEY, project_id int REFERENCES projects ON DELETE CASCADE);
        CREATE TABLE comments (id int PRIMARY KEY, task_id int REFERENCES tasks ON DELETE CASCADE);
        CREATE PUBLICATION feed FOR ALL TABLES""");
    connection.query(
        """
        INSERT INTO users VALUES (1, 'a'); INSERT INTO projects VALUES (1, 1);
        INSERT INTO tasks VALUES (2, 1); INSERT INTO comments VALUES (3, 2)""");
    createSlot();
  }

  @Test
  void acknowledgedCascadePrecedesTheCurrentLsnWithItsChildrenFirst() {
    connection.query("DELETE FROM projects");

    assertThat(readChanges(1, openSlot(1)))
        .containsExactly("DELETE comments 3", "DELETE tasks 2", "DELETE projects 1");
  }

  @Test
  void currentLsnFollowsALargeCommitAfterABackwardClockJump() {
    for (int nodeIndex = 0; nodeIndex < cluster.getNodeCount(); nodeIndex++) {
      cluster.getMachine(nodeIndex).jumpClock(-300_000);
    }
    connection.query("INSERT INTO projects SELECT generate_series(10, 10009)");
    connection.query("INSERT INTO users VALUES (5, 'b')");
    long currentLsn = runOnNode(1, ReplicationSlots::readCurrentLsn);
    SlotReader reader = openSlot(1);
    var commitLsns = new ArrayList<Long>();
    while (commitLsns.size() < 2) {
      runOnNode(
          1,
          _ ->
              reader.readTransactions(
                  transaction -> {
                    commitLsns.add(transaction.source().commitLsn());
                    return Promise.done();
                  }));
    }

    assertThat(commitLsns).allMatch(lsn -> lsn <= currentLsn);
    assertThat(readChanges(1, reader)).isEmpty();
  }

  @Test
  void clockOutrunsTheLsnsAfterABackwardJumpButNotTheWallClock() {
    for (int nodeIndex = 0; nodeIndex < cluster.getNodeCount(); nodeIndex++) {
      cluster.getMachine(nodeIndex).jumpClock(-300_000);
    }
    long startLsn = runOnNode(1, ReplicationSlots::readCurrentLsn);
    simulation.runFor(10_000);

    assertThat(runOnNode(1, ReplicationSlots::readCurrentLsn) - startLsn)
        .isBetween(350_000_000L, 1_000_000_000L);
  }

  @Test
  void settingSelectsPlainCommitOrder() {
    connection.query("SELECT pg_drop_replication_slot('feed'); SET kindb.stream_order = 'other'");
    assertThatThrownBy(this::createSlot).hasMessageContaining("must be foreign_keys or commit");
    connection.query("SET kindb.stream_order = 'commit'");
    createSlot();
    deleteWithStalledCascade("DELETE FROM projects");
    SlotReader reader = openSlot(1);
    assertThat(readChanges(1, reader)).containsExactly("DELETE projects 1");
    finishCascade();
    assertThat(readChanges(1, reader)).containsExactly("DELETE tasks 2", "DELETE comments 3");
  }

  @Test
  void delayedDeletesSurviveAConfirmationAndDelayTheirParents() {
    deleteWithStalledCascade("DELETE FROM projects");
    connection.query("DELETE FROM users");
    connection.query("INSERT INTO users VALUES (5, 'b')");
    SlotReader reader = openSlot(1);
    assertThat(readChanges(1, reader)).containsExactly("INSERT users 5");
    simulation.runFor(1_000);
    assertThat(readChanges(1, reader)).isEmpty();
    runOnNode(
        1,
        _ -> {
          reader.confirmLsn(Long.MAX_VALUE);
          return reader.close();
        });
    assertThat(runOnNode(1, ReplicationSlots::listSlots).getFirst().position().delayedDeletes())
        .hasSize(2);
    finishCascade();

    assertThat(readChanges(2, openSlot(2)))
        .containsExactly(
            "DELETE comments 3", "DELETE tasks 2", "DELETE projects 1", "DELETE users 1");
  }

  @Test
  void restartLsnDoesNotPassADelayedDeleteOfTheLastConfirmedTransaction() {
    deleteWithStalledCascade("DELETE FROM projects");
    SlotReader reader = openSlot(1);
    simulation.runFor(1_000);
    assertThat(readChanges(1, reader)).isEmpty();
    finishCascade();
    DecodedTransaction last = readDecodedTransactions(1, reader).getLast();
    runOnNode(
        1,
        _ -> {
          reader.confirmLsn(last.source().getEndLsn());
          return reader.close();
        });

    assertThat(
            connection.query(
                "SELECT restart_lsn <= '%s' FROM pg_replication_slots"
                    .formatted(Lsns.formatLsn(last.changes().getLast().lsn()))))
        .containsExactly(List.of(true));
  }

  @Test
  void deleteIsNotDelayedByACascadeThatCannotReachItsChildren() {
    connection.query(
        """
        CREATE TABLE labels (id int PRIMARY KEY); CREATE TABLE marks (label_id int REFERENCES labels);
        INSERT INTO labels VALUES (4)""");
    deleteWithStalledCascade("DELETE FROM labels; DELETE FROM projects");

    assertThat(readChanges(1, openSlot(1))).containsExactly("INSERT labels 4", "DELETE labels 4");
  }

  @Test
  void delayedDeletePrecedesTheRenameOfItsTable() {
    deleteWithStalledCascade("DELETE FROM projects");
    connection.query("DELETE FROM users");
    executeAfterCascade("ALTER TABLE users RENAME TO members");
    connection.query("INSERT INTO members VALUES (5, 'b')");

    assertThat(readChanges(1, openSlot(1)))
        .containsSubsequence("DELETE projects 1", "DELETE users 1", "INSERT members 5");
  }

  @Test
  void delayedDeletePrecedesTheReuseOfItsKeyWithoutAForeignKey() {
    connection.query(
        """
        CREATE TABLE labels (id int PRIMARY KEY); INSERT INTO labels VALUES (4);
        ALTER TABLE projects ADD label_id int REFERENCES labels; UPDATE projects SET label_id = 4""");
    deleteWithStalledCascade("DELETE FROM projects");
    connection.query("DELETE FROM labels");
    connection.query("ALTER TABLE projects DROP CONSTRAINT projects_label_id_fkey");
    connection.query("INSERT INTO labels VALUES (4)");
    finishCascade();

    assertThat(readChanges(1, openSlot(1)))
        .filteredOn(line -> line.contains("labels"))
        .containsExactly("INSERT labels 4", "DELETE labels 4", "INSERT labels 4");
  }

  @Test
  void parentThatHandsOverItsNameOutlastsItsChildren() {
    connection.query(
        """
        UPDATE users SET email = 'former'; INSERT INTO users VALUES (5, 'a');
        UPDATE projects SET owner_id = 5; DELETE FROM users WHERE id = 1""");

    assertThat(readChanges(1, openSlot(1)))
        .containsExactly("UPDATE users 1", "INSERT users 5", "UPDATE projects 1", "DELETE users 1");
  }

  @Test
  void replacedKeyOutlastsTheReferenceThatItsCascadeExempts() {
    connection.query(
        """
        CREATE TABLE links (id int PRIMARY KEY, source_id int REFERENCES tasks ON DELETE CASCADE,
          target_id int REFERENCES tasks ON DELETE SET NULL DEFERRABLE INITIALLY DEFERRED)""");
    connection.query("INSERT INTO tasks VALUES (4, 1); INSERT INTO links VALUES (5, 2, 4)");
    deleteWithStalledCascade(
        "BEGIN; UPDATE tasks SET id = 6 WHERE id = 4; DELETE FROM projects; COMMIT");
    finishCascade();

    assertThat(readTransactions(1, openSlot(1)).getLast())
        .containsSubsequence("DELETE links 5", "UPDATE tasks 6", "DELETE projects 1");
  }

  @Test
  void danglingDeferredReferenceOfACascadedRowEndsWithItsTransaction() {
    connection.query(
        """
        CREATE TABLE links (id int PRIMARY KEY, task_id int REFERENCES tasks ON DELETE CASCADE,
          user_id int REFERENCES users DEFERRABLE INITIALLY DEFERRED)""");
    connection.query("BEGIN; INSERT INTO links VALUES (5, 2, 99); DELETE FROM projects; COMMIT");

    assertThat(readTransactions(1, openSlot(1)))
        .containsExactly(
            List.of(
                "INSERT links 5",
                "DELETE comments 3",
                "DELETE links 5",
                "DELETE tasks 2",
                "DELETE projects 1"));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "UPDATE projects SET lead_id = 99",
        "INSERT INTO projects VALUES (5, 1, 99)",
      })
  void danglingDeferredReferenceOfADelayedRowEndsWithItsTransaction(String write) {
    connection.query(
        """
        ALTER TABLE projects ADD lead_id int REFERENCES users DEFERRABLE INITIALLY DEFERRED;
        ALTER TABLE comments ADD project_id int REFERENCES projects""");
    deleteWithStalledCascade("BEGIN; %s; DELETE FROM projects; COMMIT".formatted(write));
    finishCascade();

    List<String> first = readTransactions(1, openSlot(1)).getFirst();
    assertThat(first).contains(first.getFirst().replaceFirst("\\w+", "DELETE"));
  }

  @Test
  void updatedKeyIsSentWithTheCascadeThatRemovesItsReferences() {
    connection.query(
        """
        CREATE TABLE labels (id int PRIMARY KEY, name text UNIQUE);
        CREATE TABLE links (id int PRIMARY KEY, task_id int REFERENCES tasks ON DELETE CASCADE,
          label text REFERENCES labels (name) DEFERRABLE INITIALLY DEFERRED)""");
    connection.query(
        "INSERT INTO labels VALUES (4, 'old'); INSERT INTO links VALUES (5, 2, 'old')");
    connection.query("BEGIN; UPDATE labels SET name = 'new'; DELETE FROM projects; COMMIT");

    assertThat(readTransactions(1, openSlot(1)).getLast())
        .contains("UPDATE labels 4", "DELETE links 5");
  }

  @Test
  void writeThatReusesADelayedKeyIsSentWithTheRestOfTheCascade() {
    deleteWithStalledCascade("DELETE FROM projects");
    connection.query("DELETE FROM users");
    connection.query("INSERT INTO users VALUES (5, 'a')");
    connection.query("INSERT INTO projects VALUES (6, 5)");
    SlotReader reader = openSlot(1);
    simulation.runFor(1_000);
    for (int count = 0; count < 5; count++) {
      runOnNode(1, _ -> reader.readTransactions(_ -> Promise.failed(new IllegalStateException())));
    }
    runOnNode(
        1,
        _ -> {
          reader.confirmLsn(Long.MAX_VALUE);
          return reader.close();
        });
    finishCascade();

    assertThat(readTransactions(2, openSlot(2)))
        .containsExactly(
            List.of(
                "DELETE comments 3",
                "DELETE tasks 2",
                "DELETE projects 1",
                "DELETE users 1",
                "INSERT users 5",
                "INSERT projects 6"));
  }

  @Test
  void newKeyOfADelayedRowsParentIsSentWithTheRestOfTheCascade() {
    deleteWithStalledCascade("DELETE FROM projects");
    connection.query("UPDATE users SET id = 5");
    connection.query("CREATE TABLE labels (id int PRIMARY KEY)");
    finishCascade();

    assertThat(readTransactions(1, openSlot(1)))
        .containsExactly(
            List.of("DELETE comments 3", "DELETE tasks 2", "DELETE projects 1", "UPDATE users 5"));
  }

  @Test
  void reusedKeyFollowsTheBlockingReferenceThatItsCascadeExempts() {
    connection.query(
        """
        CREATE TABLE labels (id int PRIMARY KEY);
        ALTER TABLE comments ADD label_id int REFERENCES labels DEFERRABLE INITIALLY DEFERRED""");
    connection.query("INSERT INTO labels VALUES (4); UPDATE comments SET label_id = 4");
    deleteWithStalledCascade("DELETE FROM labels; DELETE FROM projects");
    connection.query("INSERT INTO labels VALUES (4)");
    finishCascade();

    assertThat(readChanges(1, openSlot(1)))
        .containsSubsequence("DELETE comments 3", "DELETE labels 4", "INSERT labels 4");
  }

  @Test
  void transactionsAreNotJoinedAcrossTheSnapshotOfANewSlot() {
    deleteWithStalledCascade("DELETE FROM projects");
    connection.query("UPDATE users SET id = 5");
    executeAfterCascade("SELECT pg_create_logical_replication_slot('copy', 'pgoutput')");
    connection.query("INSERT INTO users VALUES (6, 'b')");

    assertThat(readTransactions(1, openSlot(1)))
        .containsExactly(
            List.of("DELETE comments 3", "DELETE tasks 2", "DELETE projects 1", "UPDATE users 5"),
            List.of("INSERT users 6"));
  }

  /** Follows the rule by which a PostgreSQL subscriber passes a table to its main slot. */
  @Test
  void tableCopyEndsBeforeAJoinedTransaction() {
    connection.query("SET kindb.stream_order = 'commit'");
    connection.query("SELECT pg_create_logical_replication_slot('pg_1_sync_2_3', 'pgoutput')");
    deleteWithStalledCascade("DELETE FROM projects");
    connection.query("UPDATE users SET id = 5");
    finishCascade();
    LoggedTransaction joined = readDecodedTransactions(1, openSlot(1)).getFirst().source();
    long mainSlotLsn = joined.beginLsn() - 1;

    DecodedTransaction lastCopied =
        readDecodedTransactions(2, openSlot(2, "pg_1_sync_2_3", 0)).stream()
            .dropWhile(transaction -> transaction.source().getEndLsn() < mainSlotLsn)
            .findFirst()
            .orElseThrow();

    assertThat(lastCopied.changes()).isEmpty();
    assertThat(lastCopied.source().getEndLsn()).isEqualTo(joined.beginLsn());
  }

  @Test
  void childrenPrecedeAReusedKeyAcrossASchemaChange() {
    deleteWithStalledCascade("DELETE FROM projects");
    connection.query("UPDATE users SET id = 5");
    executeAfterCascade("ALTER TABLE users RENAME TO members");
    connection.query("INSERT INTO members VALUES (6, 'b')");

    assertThat(readTransactions(1, openSlot(1)))
        .containsExactly(
            List.of("DELETE comments 3", "DELETE tasks 2", "DELETE projects 1", "UPDATE users 5"),
            List.of("INSERT members 6"));
  }

  @Test
  void childrenPrecedeTheRenameOfTheirRoot() {
    deleteWithStalledCascade("DELETE FROM projects");
    executeAfterCascade("BEGIN; ALTER TABLE projects RENAME TO boards; COMMIT");
    connection.query("INSERT INTO boards VALUES (6)");

    assertThat(readChanges(1, openSlot(1)))
        .containsExactly(
            "DELETE comments 3", "DELETE tasks 2", "DELETE projects 1", "INSERT boards 6");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"ALTER TABLE users ADD name text", "CREATE INDEX ON users (id)", "TRUNCATE notes"})
  void childrenPrecedeAReusedKeyAcrossDdlThatDoesNotWait(String ddl) {
    connection.query("CREATE TABLE notes (id int PRIMARY KEY)");
    deleteWithStalledCascade("DELETE FROM projects");
    connection.query("UPDATE users SET id = 5");
    connection.query(ddl);
    connection.query("INSERT INTO users VALUES (6, 'b'); INSERT INTO notes VALUES (7)");
    finishCascade();

    assertThat(readChanges(1, openSlot(1)))
        .containsExactly(
            "DELETE comments 3",
            "DELETE tasks 2",
            "DELETE projects 1",
            "UPDATE users 5",
            "INSERT users 6",
            "INSERT notes 7");
  }

  @Test
  void childrenPrecedeAReusedKeyAcrossTheRenameOfAnUnrelatedTable() {
    connection.query("CREATE TABLE notes (id int PRIMARY KEY)");
    deleteWithStalledCascade("DELETE FROM projects");
    connection.query("UPDATE users SET id = 5; INSERT INTO notes VALUES (6)");
    connection.query("ALTER TABLE notes RENAME TO memos");
    connection.query("INSERT INTO memos VALUES (7)");
    finishCascade();

    assertThat(readChanges(1, openSlot(1)))
        .containsSubsequence("DELETE tasks 2", "DELETE projects 1");
  }

  @Test
  void restartFromAnyChangeOfAJoinedTransactionSendsAllOfIt() {
    deleteWithStalledCascade("DELETE FROM projects");
    connection.query("UPDATE users SET id = 5");
    connection.query("INSERT INTO users VALUES (6, 'b')");
    finishCascade();
    DecodedTransaction joined = readDecodedTransactions(1, openSlot(1)).getFirst();

    assertThat(joined.changes()).hasSize(5);
    for (DecodedTransaction.Change change : joined.changes()) {
      assertThat(readChanges(1, openSlot(1, change.lsn()))).hasSize(5);
    }
    assertThat(readChanges(1, openSlot(1, joined.source().getEndLsn()))).isEmpty();
  }

  @Test
  void childrenPrecedeAReusedKeyIfTheyExceedTheMemory() {
    connection.query("ALTER TABLE comments ADD body text");
    insertWideRows("comments", 2);
    deleteWithStalledCascade("DELETE FROM projects");
    connection.query("UPDATE users SET id = 5");
    finishCascade();

    assertThat(readChanges(1, openSlot(1)))
        .hasSize(444)
        .endsWith("DELETE tasks 2", "DELETE projects 1", "UPDATE users 5");
    simulation.runFor(1_000);
    assertThat(cluster.getMachine(1).getProcess().getDisk().listFiles("spill")).isEmpty();
  }

  /** The cascade reaches the comments only after a chain, and so after all labels. */
  @Test
  void rowsUnderANoActionKeyFollowTheirChildrenIfTheyExceedTheMemory() {
    cluster.killNode(1);
    cluster.getMachine(1).setMemoryBudgetBytes(256 << 20);
    cluster.startNode(1);
    cluster.waitUntilReady();
    connection.query(
        """
        CREATE TABLE labels (id int PRIMARY KEY, project_id int REFERENCES projects ON DELETE CASCADE, body text);
        ALTER TABLE tasks ADD parent_id int REFERENCES tasks ON DELETE CASCADE;
        ALTER TABLE comments ADD label_id int REFERENCES labels""");
    insertWideRows("labels", 1);
    connection.query("INSERT INTO tasks SELECT i, NULL, i - 1 FROM generate_series(3, 900) i");
    for (int id = 10; id < 230; id++) {
      connection.query("INSERT INTO comments VALUES (%d, 900, %d)".formatted(id, id));
    }
    connection.query("DELETE FROM projects");
    finishCascade();

    List<String> changes = readChanges(1, openSlot(1));
    for (int id = 10; id < 230; id++) {
      assertThat(changes).containsSubsequence("DELETE comments " + id, "DELETE labels " + id);
    }
    assertThat(changes).doesNotHaveDuplicates().endsWith("DELETE projects 1");
  }

  @Test
  void rowUnderANoActionKeyWaitsForItsWholeCascade() {
    connection.query(
        """
        CREATE TABLE labels (id int PRIMARY KEY, project_id int REFERENCES projects ON DELETE CASCADE);
        ALTER TABLE comments ADD label_id int REFERENCES labels""");
    connection.query("INSERT INTO labels VALUES (4, 1); UPDATE comments SET label_id = 4");
    connection.query("DELETE FROM projects");

    assertThat(readChanges(1, openSlot(1)))
        .containsSubsequence("DELETE comments 3", "DELETE labels 4", "DELETE projects 1");
  }

  @Test
  void rootOutlastsMoreDelayedRowsThanFitInMemory() {
    cluster.killNode(1);
    cluster.getMachine(1).setMemoryBudgetBytes(256 << 20);
    cluster.startNode(1);
    cluster.waitUntilReady();
    connection.query(
        "ALTER TABLE tasks ADD body text; CREATE TABLE holds (task_id int REFERENCES tasks)");
    for (int id = 10; id < 230; id++) {
      connection.query("INSERT INTO tasks VALUES (%d, 1, repeat('x', 250000))".formatted(id));
    }
    connection.query("DELETE FROM projects");

    assertThat(readChanges(1, openSlot(1)))
        .hasSize(443)
        .containsSubsequence("DELETE comments 3", "DELETE tasks 2")
        .endsWith("DELETE projects 1");
  }

  @Test
  void cycleIsDeletedInOneTransaction() {
    connection.query("ALTER TABLE projects ADD lead_id int REFERENCES comments ON DELETE CASCADE");
    connection.query("UPDATE projects SET lead_id = 3");
    connection.query("DELETE FROM projects");

    assertThat(readTransactions(1, openSlot(1)).getLast())
        .containsExactlyInAnyOrder("DELETE comments 3", "DELETE tasks 2", "DELETE projects 1");
  }

  @Test
  void changesOfATransactionKeepImmediateKeysValid() {
    connection.query(
        """
        BEGIN; INSERT INTO projects VALUES (7); INSERT INTO tasks VALUES (8, 7);
        UPDATE comments SET task_id = 8; DELETE FROM tasks WHERE id = 2; DELETE FROM projects WHERE id = 1; COMMIT""");

    assertThat(readChanges(1, openSlot(1)))
        .containsExactly(
            "INSERT projects 7",
            "INSERT tasks 8",
            "UPDATE comments 3",
            "DELETE tasks 2",
            "DELETE projects 1");
  }

  @Test
  void onlyUpdatesThatExchangeImmediateUniqueValuesNeedATemporaryOne() {
    connection.query(
        "CREATE TABLE cards (id int PRIMARY KEY, slot int UNIQUE, rank int UNIQUE DEFERRABLE)");
    connection.query("INSERT INTO cards SELECT i, i, i FROM generate_series(1, 4) i");
    connection.query("UPDATE cards SET rank = 5 - rank");
    connection.query("UPDATE cards SET slot = slot + 1");
    connection.query("UPDATE cards SET slot = 5 - slot WHERE id < 3");

    List<List<String>> transactions = readTransactions(1, openSlot(1));

    assertThat(transactions.get(1)).hasSize(4).allMatch(line -> line.startsWith("UPDATE"));
    assertThat(transactions.get(2))
        .containsExactly("UPDATE cards 4", "UPDATE cards 3", "UPDATE cards 2", "UPDATE cards 1");
    assertThat(transactions.get(3)).hasSize(3).allMatch(line -> line.startsWith("UPDATE"));
  }

  @Test
  void updateOfAReferencedKeyPrecedesThoseOfItsAction() {
    connection.query(
        "CREATE TABLE invitations (id int PRIMARY KEY, email text REFERENCES users (email) ON UPDATE CASCADE)");
    connection.query("INSERT INTO invitations SELECT i, 'a' FROM generate_series(1, 40) i");
    connection.query("INSERT INTO users VALUES (2, 'b'), (3, 'c')");
    connection.query("UPDATE invitations SET email = chr(97 + id % 3)");
    connection.query("UPDATE users SET email = email || 'x'");

    List<String> changes = readTransactions(1, openSlot(1)).getLast();

    assertThat(changes).hasSize(43);
    for (int id = 1; id <= 40; id++) {
      assertThat(changes)
          .containsSubsequence("UPDATE users " + (1 + id % 3), "UPDATE invitations " + id);
    }
  }

  /** Inserts 55 MB. */
  private void insertWideRows(String tableName, int parentId) {
    for (int id = 10; id < 230; id++) {
      connection.query(
          "INSERT INTO %s VALUES (%d, %d, repeat('x', 250000))".formatted(tableName, id, parentId));
    }
  }

  /** Ends the stall two seconds after {@code sql} has started. */
  private void executeAfterCascade(String sql) {
    simulation.schedule(2_000, () -> simulation.setCallDelay(_ -> 0));
    connection.query(sql);
  }
}
