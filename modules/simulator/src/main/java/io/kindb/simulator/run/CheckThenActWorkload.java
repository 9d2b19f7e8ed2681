package io.kindb.simulator.run;

import static io.kindb.runtime.Invariants.checkInvariant;

import io.kindb.catalog.SqlState;
import io.kindb.runtime.Promise;
import io.kindb.runtime.Unit;
import io.kindb.simulator.cluster.SimulatedConnection;
import io.kindb.simulator.cluster.SqlResult;
import java.util.List;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/**
 * Blocks that count a board's cards and then act on the count, as applications do. "Delete the
 * board if it is empty" must never cascade to a card, and "pin a card if few are pinned" must keep
 * the limit.
 */
final class CheckThenActWorkload implements Workload {
  private static final int MAX_PINNED_COUNT = 2;
  private static final int MAX_STATEMENT_PAUSE_MILLIS = 80;

  private final Choices choices;
  private final RunStatistics statistics;
  private final SortedSet<Long> acknowledgedCardIds = new TreeSet<>();
  private long lastCardId;

  /** All clients use this board, so that they race. */
  private long boardId;

  CheckThenActWorkload(Choices choices, RunStatistics statistics) {
    this.choices = choices;
    this.statistics = statistics;
  }

  @Override
  public void createTables(SimulatedConnection connection) {
    connection.query("CREATE TABLE boards (id bigint PRIMARY KEY)");
    connection.query(
        """
        CREATE TABLE cards (id bigint, board_id bigint REFERENCES boards ON DELETE CASCADE,
          pinned boolean, PRIMARY KEY (%s))"""
            .formatted(choices.drawText("id", "board_id, id")));
  }

  @Override
  public List<ClientRole> listClientRoles() {
    return List.of(new ClientRole(4, 700, this::runOperation));
  }

  @Override
  public void checkFinalState(SimulatedConnection connection) {
    var lostCardIds = new TreeSet<>(acknowledgedCardIds);
    connection.query("SELECT id FROM cards").forEach(row -> lostCardIds.remove(row.getFirst()));
    checkInvariant(lostCardIds.isEmpty(), "the acknowledged cards %s are gone", lostCardIds);
    List<List<@Nullable Object>> boards =
        connection.query(
            "SELECT board_id, count(*) FROM cards WHERE pinned GROUP BY 1 HAVING count(*) > "
                + MAX_PINNED_COUNT);
    checkInvariant(boards.isEmpty(), "these boards have too many pinned cards: %s", boards);
  }

  private Promise<Unit> runOperation(Client client) {
    Promise<SqlResult> result =
        switch (choices.drawIndex(8)) {
          case 0, 1 -> execute(client, "INSERT INTO boards VALUES (%d)".formatted(++boardId));
          case 2 -> insertCard(client, false);
          case 3, 4 -> deleteEmptyBoard(client);
          default -> insertCard(client, true);
        };
    return result.map(_ -> Unit.VALUE);
  }

  /** REPEATABLE READ needs no lock, because it must not cascade to a card that it cannot see. */
  private Promise<SqlResult> deleteEmptyBoard(Client client) {
    String begin =
        choices.drawChance(50)
            ? "BEGIN; SELECT 1 FROM boards WHERE id = %d FOR UPDATE"
            : "BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1 FROM boards WHERE id = %d";
    return runBlock(
        client,
        begin.formatted(boardId),
        "board_id = " + boardId,
        count -> count == 0,
        "DELETE FROM boards WHERE id = " + boardId);
  }

  private Promise<SqlResult> insertCard(Client client, boolean pinned) {
    long cardId = ++lastCardId;
    String insert = "INSERT INTO cards VALUES (%d, %d, %s)".formatted(cardId, boardId, pinned);
    Promise<SqlResult> inserted =
        pinned
            ? runBlock(
                client,
                "BEGIN; SELECT 1 FROM boards WHERE id = %d FOR %s"
                    .formatted(boardId, choices.drawText("UPDATE", "NO KEY UPDATE")),
                "pinned AND board_id = " + boardId,
                count -> count < MAX_PINNED_COUNT,
                insert)
            : execute(client, insert);
    return inserted.map(
        result -> {
          if (result.error() == null && !result.commandTag().equals("ROLLBACK")) {
            acknowledgedCardIds.add(cardId);
          }
          return result;
        });
  }

  /** Commits {@code action} if {@code begin} finds the board and the count satisfies the check. */
  private Promise<SqlResult> runBlock(
      Client client, String begin, String cardFilter, LongPredicate countCheck, String action) {
    return execute(client, begin + "; SELECT count(*) FROM cards WHERE " + cardFilter)
        .then(
            read ->
                read.error() == null
                        && read.rows().size() == 2
                        && read.rows().getLast().getFirst() instanceof Long count
                        && countCheck.test(count)
                    ? client
                        .pause(MAX_STATEMENT_PAUSE_MILLIS)
                        .then(_ -> execute(client, action))
                        .map(result -> result.error() == null)
                    : Promise.of(false))
        .then(acted -> execute(client, acted ? "COMMIT" : "ROLLBACK"))
        .map(
            result -> {
              statistics.addCount(
                  "statement: COMMIT after a count", result.commandTag().equals("COMMIT") ? 1 : 0);
              return result;
            });
  }

  /** An insert may find that its board is gone, or does not exist yet. */
  private static Promise<SqlResult> execute(Client client, String sql) {
    return client
        .execute(sql)
        .map(
            result ->
                result.isTransientFailure()
                        || result.getSqlState() == SqlState.FOREIGN_KEY_VIOLATION
                    ? result
                    : result.requireSuccess());
  }
}
