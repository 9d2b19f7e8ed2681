package io.kindb.sql.ddl;

import io.kindb.catalog.Domain;
import io.kindb.catalog.SqlException;
import io.kindb.catalog.SqlState;
import io.kindb.catalog.Table;
import io.kindb.sql.ast.ColumnDefinition;
import io.kindb.sql.ast.DdlCommand;
import io.kindb.sql.ast.QualifiedName;
import io.kindb.sql.ast.Query;
import io.kindb.sql.ast.TypeName;
import java.util.ArrayList;
import java.util.List;

/** Binds the definition part of CREATE TABLE AS. The session then inserts the query's rows. */
record TableFromQuery(CatalogDraft draft, StoredExpressions expressions, QueryAnalyzer analyzer) {
  void createTable(DdlCommand.CreateTableAs command) {
    List<QueryAnalyzer.ResultAttribute> results = describeQuery(command.query());
    if (command.columnNames().size() > results.size()) {
      throw new SqlException(SqlState.SYNTAX_ERROR, "too many column names were specified");
    }
    var columns = new ArrayList<ColumnDefinition>();
    for (QueryAnalyzer.ResultAttribute result : results) {
      String name =
          columns.size() < command.columnNames().size()
              ? command.columnNames().get(columns.size())
              : result.name();
      columns.add(new ColumnDefinition(name, createTypeName(result), null, null, null));
    }
    int tableId = draft.getClusterCatalog().nextId();
    new TableCommands(draft, expressions)
        .createTable(
            new DdlCommand.CreateTable(
                command.name(),
                command.ifNotExists(),
                columns,
                /* likeClauses= */ List.of(),
                List.of(),
                command.storageParameters()));
    if (draft.findTable(tableId) != null && hidesRelation(command.name().name(), tableId)) {
      throw SqlException.createUnsupported(
          "CREATE TABLE AS with a name that hides a relation of the search path");
    }
  }

  /** The query runs once the table exists, and must not read it in place of another. */
  private boolean hidesRelation(String name, int tableId) {
    QualifiedName unqualified = QualifiedName.of(name);
    return draft.findRelation(unqualified) instanceof CatalogRelation.OfTable(Table table)
        && table.id() == tableId
        && CatalogRelation.findRelation(draft.getBase(), draft.getScope(), unqualified) != null;
  }

  private TypeName createTypeName(QueryAnalyzer.ResultAttribute result) {
    Table source = draft.findTable(result.relationId());
    Domain domain = source == null ? null : source.columns().get(result.columnId()).domain();
    return domain != null ? TypeName.of(domain) : result.type().toTypeName();
  }

  private List<QueryAnalyzer.ResultAttribute> describeQuery(Query query) {
    return analyzer.describeQuery(
        query, ViewCommands.compileSchema(draft.getCatalog()), draft.getScope());
  }
}
