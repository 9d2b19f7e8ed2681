package io.kindb.sql.routine;

import io.kindb.sql.ast.Procedure;
import io.kindb.sql.parser.ProcedureParser;
import java.util.IdentityHashMap;

/** A parsed body, with the plans of its statements. It belongs to one event loop. */
final class Program {
  private final Procedure.Body body;
  private final IdentityHashMap<Procedure.Sql, EmbeddedStatement> statementsBySql =
      new IdentityHashMap<>();

  private final PlanCache plans;

  Program(String text, boolean isSql, PlanCache plans) {
    this.plans = plans;
    body = ProcedureParser.parseBody(text, isSql);
    body.conditions().forEach(RaisedException::resolveCode);
  }

  Procedure.Body getBody() {
    return body;
  }

  EmbeddedStatement getStatement(Procedure.Sql sql) {
    return statementsBySql.computeIfAbsent(
        sql, _ -> EmbeddedStatement.parseStatements(sql.text(), plans).getFirst());
  }
}
