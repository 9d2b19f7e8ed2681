package io.kindb.bench.differential;

import io.kindb.bench.comparison.Outcome;
import io.kindb.bench.comparison.TestConnection;
import java.util.List;

/** A generated statement, with what the comparison must know about it. */
sealed interface TestStatement {
  String sql();

  default Outcome executeOn(TestConnection connection) {
    return connection.runStatement(sql(), this instanceof Query query && query.ordered());
  }

  default boolean isWrite() {
    return !(this instanceof Query || this instanceof Control || this instanceof SchemaChange);
  }

  /**
   * @param ordered whether ORDER BY determines the order of all rows
   */
  record Query(String sql, boolean ordered) implements TestStatement {}

  /**
   * @param target the table, with any column list
   * @param clauses ON CONFLICT and RETURNING
   */
  record Insert(String target, List<String> tuples, String clauses) implements TestStatement {
    @Override
    public String sql() {
      return "INSERT INTO " + target + " VALUES " + String.join(", ", tuples) + clauses;
    }
  }

  record Update(String table, String assignments, String condition, String returning)
      implements TestStatement {
    @Override
    public String sql() {
      return "UPDATE " + table + " SET " + assignments + " WHERE " + condition + returning;
    }
  }

  record Delete(String table, String condition, String returning) implements TestStatement {
    @Override
    public String sql() {
      return "DELETE FROM " + table + " WHERE " + condition + returning;
    }
  }

  /** DDL or TRUNCATE. */
  record SchemaChange(String sql) implements TestStatement {}

  /** Transaction control: BEGIN, COMMIT, ROLLBACK, savepoints and SET CONSTRAINTS. */
  record Control(String sql) implements TestStatement {}
}
