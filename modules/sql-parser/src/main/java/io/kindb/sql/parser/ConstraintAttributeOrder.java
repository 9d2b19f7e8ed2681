package io.kindb.sql.parser;

import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.DEFERRABLE;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.DEFERRED;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.IMMEDIATE;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.INITIALLY;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.NOT;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.VALID;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Sorts the clauses that follow a constraint. PostgreSQL accepts them in any order, and the grammar
 * only as {@code NOT VALID [NOT] DEFERRABLE INITIALLY ...}.
 */
final class ConstraintAttributeOrder {
  private static final List<List<Integer>> CLAUSES =
      List.of(
          List.of(NOT, VALID),
          List.of(NOT, DEFERRABLE),
          List.of(DEFERRABLE),
          List.of(INITIALLY, DEFERRED),
          List.of(INITIALLY, IMMEDIATE));

  /** {@code rank} is the clause's index in {@link #CLAUSES}. */
  private record Clause(int rank, List<SqlToken> tokens) {}

  private ConstraintAttributeOrder() {}

  static void sortClauses(List<SqlToken> tokens) {
    for (int start = 0; start < tokens.size(); start++) {
      var clauses = new ArrayList<Clause>();
      int end = start;
      for (Clause next = findClause(tokens, end); next != null; next = findClause(tokens, end)) {
        clauses.add(next);
        end += next.tokens.size();
      }
      clauses.sort(Comparator.comparingInt(Clause::rank));
      for (Clause clause : clauses) {
        for (SqlToken token : clause.tokens) {
          tokens.set(start++, token);
        }
      }
    }
  }

  private static @Nullable Clause findClause(List<SqlToken> tokens, int start) {
    for (int rank = 0; rank < CLAUSES.size(); rank++) {
      List<Integer> types = CLAUSES.get(rank);
      List<SqlToken> candidate =
          tokens.subList(start, Math.min(tokens.size(), start + types.size()));
      if (candidate.stream().map(SqlToken::getType).toList().equals(types)) {
        return new Clause(rank, List.copyOf(candidate));
      }
    }
    return null;
  }
}
