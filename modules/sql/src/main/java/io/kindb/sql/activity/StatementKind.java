package io.kindb.sql.activity;

import io.kindb.sql.ast.DmlStatement;
import io.kindb.sql.ast.Query;
import io.kindb.sql.ast.SessionStatement;
import io.kindb.sql.ast.Statement;

/** The classes of statements whose latencies are counted separately. */
public enum StatementKind {
  SELECT,
  INSERT,
  UPDATE,
  DELETE,
  COMMIT,
  OTHER;

  static StatementKind classifyStatement(Statement statement) {
    return switch (statement) {
      case Query _ -> SELECT;
      case DmlStatement.Insert _ -> INSERT;
      case DmlStatement.Update _ -> UPDATE;
      case DmlStatement.Delete _ -> DELETE;
      case SessionStatement.Commit _ -> COMMIT;
      default -> OTHER;
    };
  }
}
