package io.kindb.simulator.run;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.LongPredicate;
import java.util.function.LongSupplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * A range of teams with their members, which only one client writes, so every result is known. Each
 * statement is drawn together with its effect on the expected rows.
 */
final class TeamBatch {
  /**
   * @param sql ends in a WHERE clause
   * @param effect changes the expected rows, and returns the expected row count
   */
  record Statement(String kind, String sql, LongSupplier effect) {}

  private static final class Team {
    final SortedMap<Long, Long> rolesByUserId = new TreeMap<>();
    long size;
  }

  static final int MAX_TEAM_COUNT = 40;

  private static final int INITIAL_USER_COUNT = 3;
  private static final int ROLE_COUNT = 3;

  private final Choices choices;
  private final long firstTeamId;
  private final SortedMap<Long, Team> teamsById = new TreeMap<>();
  private long userCount = INITIAL_USER_COUNT;

  TeamBatch(Choices choices, long firstTeamId) {
    this.choices = choices;
    this.firstTeamId = firstTeamId;
    for (int count = choices.drawNumber(4, 12, MAX_TEAM_COUNT); count > 0; count--) {
      var team = new Team();
      int memberCount = count == 1 ? 1 : choices.drawIndex(INITIAL_USER_COUNT + 1);
      for (long userId = 0; userId < memberCount; userId++) {
        team.rolesByUserId.put(userId, (long) choices.drawIndex(ROLE_COUNT));
      }
      teamsById.put(firstTeamId + teamsById.size(), team);
    }
  }

  /** Returns the statements that insert the batch, as one query. */
  String formatInserts() {
    return "INSERT INTO teams (id) SELECT generate_series(%d, %d); INSERT INTO members (team_id, user_id, role) VALUES %s"
        .formatted(
            firstTeamId,
            teamsById.lastKey(),
            listExpectedRows().stream()
                .filter(row -> row.getLast() != null)
                .map(row -> "(%s, %s, %s)".formatted(row.getFirst(), row.get(2), row.get(3)))
                .collect(Collectors.joining(", ")));
  }

  /** Returns a query that ends in a WHERE clause, and whose result is {@link #listExpectedRows}. */
  String formatQuery() {
    return "SELECT t.id, t.size, m.user_id, m.role FROM teams t LEFT JOIN members m ON m.team_id = t.id WHERE "
        + formatRange("t.id");
  }

  List<List<@Nullable Object>> listExpectedRows() {
    var rows = new ArrayList<List<@Nullable Object>>();
    teamsById.forEach(
        (id, team) -> {
          team.rolesByUserId.forEach(
              (userId, role) -> rows.add(Arrays.asList(id, team.size, userId, role)));
          if (team.rolesByUserId.isEmpty()) {
            rows.add(Arrays.asList(id, team.size, null, null));
          }
        });
    return rows;
  }

  /** No statement leaves a member without a team, so a foreign key changes no result. */
  Statement drawStatement() {
    long userId = choices.drawIndex((int) userCount);
    long role = choices.drawIndex(ROLE_COUNT);
    int parity = choices.drawIndex(2);
    return switch (choices.drawIndex(5)) {
      case 0 -> drawEmptyTeamDelete(parity);
      case 1 -> createSizeUpdate();
      case 2 -> createRoleUpdate(parity, userId, role);
      case 3 -> createMemberCopy(userId, userCount++);
      default -> createMemberDelete(parity, role);
    };
  }

  private Statement drawEmptyTeamDelete(int parity) {
    return new Statement(
        "DELETE with a subquery",
        "DELETE FROM teams t WHERE %s AND t.id %% 2 = %d AND %s"
            .formatted(
                formatRange("t.id"),
                parity,
                choices.drawText(
                    "NOT EXISTS (SELECT 1 FROM members m WHERE m.team_id = t.id)",
                    "t.id NOT IN (SELECT team_id FROM members WHERE %s)"
                        .formatted(formatRange("team_id")))),
        () -> {
          long earlierCount = teamsById.size();
          teamsById
              .entrySet()
              .removeIf(
                  entry ->
                      entry.getKey() % 2 == parity && entry.getValue().rolesByUserId.isEmpty());
          return earlierCount - teamsById.size();
        });
  }

  private Statement createSizeUpdate() {
    return new Statement(
        "UPDATE with a subquery",
        "UPDATE teams t SET size = (SELECT count(*) FROM members m WHERE m.team_id = t.id) WHERE "
            + formatRange("t.id"),
        () -> {
          teamsById.values().forEach(team -> team.size = team.rolesByUserId.size());
          return teamsById.size();
        });
  }

  private Statement createRoleUpdate(int parity, long userId, long role) {
    return new Statement(
        "UPDATE with a subquery",
        "UPDATE members SET role = %d WHERE user_id = %d AND team_id IN (SELECT id FROM teams WHERE %s AND id %% 2 = %d)"
            .formatted(role, userId, formatRange("id"), parity),
        () -> {
          List<Team> teams = listTeams(id -> id % 2 == parity, userId);
          teams.forEach(team -> team.rolesByUserId.put(userId, role));
          return teams.size();
        });
  }

  private Statement createMemberCopy(long userId, long newUserId) {
    return new Statement(
        "INSERT of a query",
        "INSERT INTO members (team_id, user_id, role) SELECT team_id, %d, role FROM members WHERE user_id = %d AND %s"
            .formatted(newUserId, userId, formatRange("team_id")),
        () -> {
          List<Team> teams = listTeams(_ -> true, userId);
          teams.forEach(team -> team.rolesByUserId.put(newUserId, team.rolesByUserId.get(userId)));
          return teams.size();
        });
  }

  private Statement createMemberDelete(int parity, long role) {
    return new Statement(
        "DELETE with a join",
        "DELETE FROM members m USING teams t WHERE m.team_id = t.id AND %s AND t.id %% 2 = %d AND m.role = %d"
            .formatted(formatRange("t.id"), parity, role),
        () -> {
          long rowCount = 0;
          for (var entry : teamsById.entrySet()) {
            SortedMap<Long, Long> roles = entry.getValue().rolesByUserId;
            long earlierCount = roles.size();
            roles.values().removeIf(value -> entry.getKey() % 2 == parity && value == role);
            rowCount += earlierCount - roles.size();
          }
          return rowCount;
        });
  }

  private List<Team> listTeams(LongPredicate teamIdFilter, long userId) {
    return teamsById.entrySet().stream()
        .filter(entry -> teamIdFilter.test(entry.getKey()))
        .map(entry -> entry.getValue())
        .filter(team -> team.rolesByUserId.containsKey(userId))
        .toList();
  }

  private String formatRange(String column) {
    return "%s BETWEEN %d AND %d".formatted(column, firstTeamId, firstTeamId + MAX_TEAM_COUNT - 1);
  }
}
