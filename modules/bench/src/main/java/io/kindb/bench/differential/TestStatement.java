package io.kindb.bench.differential;

/** A generated statement, with what the comparison must know about it. */
sealed interface TestStatement {
  String sql();

  default boolean isWrite() {
    return !(this instanceof Query || this instanceof Control);
  }

  /**
   * @param ordered whether ORDER BY determines the order of all rows
   */
  record Query(String sql, boolean ordered) implements TestStatement {}

  record Insert(String sql) implements TestStatement {}

  record Update(String sql) implements TestStatement {}

  record Delete(String table, String condition, String returning) implements TestStatement {
    @Override
    public String sql() {
      return "DELETE FROM " + table + " WHERE " + condition + returning;
    }
  }

  /** Transaction control: BEGIN, COMMIT, ROLLBACK, savepoints and SET CONSTRAINTS. */
  record Control(String sql) implements TestStatement {}
}
