package io.kindb.simulator.sql;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Statements whose join orders are too many or too costly to compare. */
class PlanningBudgetTest extends MemoryTestBase {
  @BeforeEach
  void createTable() {
    client.executeQuery("CREATE TABLE t (id int PRIMARY KEY, parent_id int REFERENCES t)");
    client.executeQuery("INSERT INTO t SELECT g, g FROM generate_series(1, 5) g");
  }

  @Test
  void nestedOuterJoinsGetAPlan() {
    assertThat(client.executeQuery("SELECT count(*) FROM " + formatJoin(5, 5)))
        .containsExactly(List.of("5"));
  }

  @Test
  void wideInnerJoinGetsAPlan() {
    assertThat(client.executeQuery("SELECT count(*) FROM " + formatJoin(1, 150)))
        .containsExactly(List.of("5"));
  }

  /** The list is too long to be repeated for the other tables. */
  @Test
  void longListFiltersAJoin() {
    String sql =
        "SELECT count(*) FROM t a JOIN t b ON b.id = a.id JOIN t c ON c.id = b.id WHERE a.id IN (%s)"
            .formatted(formatList("%d", 12_000));

    assertThat(client.executeQuery(sql)).containsExactly(List.of("5"));
  }

  private static String formatJoin(int depth, int width) {
    String innerJoins =
        IntStream.range(1, width)
            .mapToObj(
                index ->
                    " JOIN t t%1$d_%2$d ON t%1$d_%2$d.id = t%1$d_%3$d.parent_id"
                        .formatted(depth, index, index - 1))
            .collect(Collectors.joining());
    String outerJoin =
        depth == 1
            ? ""
            : " LEFT JOIN %s ON t%d_0.id = t%d_0.parent_id"
                .formatted(formatJoin(depth - 1, width), depth - 1, depth);
    return "(t t%d_0%s%s)".formatted(depth, innerJoins, outerJoin);
  }
}
