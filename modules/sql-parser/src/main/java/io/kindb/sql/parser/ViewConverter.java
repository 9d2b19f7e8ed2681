package io.kindb.sql.parser;

import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.AS;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.COLUMN;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.DATA;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.MATERIALIZED;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.NO;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.OR;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.RENAME;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.REPLACE;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.RULE_alter_view_action;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.RULE_columns;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.RULE_if_exists;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.RULE_if_not_exists;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.RULE_storage_parameter_oid;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.TABLE;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.TO;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.UNLOGGED;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.VIEW;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.WITH;

import io.kindb.sql.ast.AlterAction;
import io.kindb.sql.ast.DdlCommand;
import io.kindb.sql.ast.Option;
import io.kindb.sql.ast.QualifiedName;
import io.kindb.sql.ast.Query;
import java.util.List;

/** Converts CREATE VIEW, ALTER VIEW and CREATE TABLE AS. */
final class ViewConverter {
  private ViewConverter() {}

  static DdlCommand convertCreate(SyntaxNode node) {
    boolean replaces = node.acceptTokens(OR, REPLACE);
    if (node.acceptTokens(MATERIALIZED)) {
      throw node.createUnsupportedError("a materialized view");
    }
    node.requireTokens(VIEW);
    QualifiedName name = NameConverter.readQualifiedName(node);
    List<String> columnNames = node.readOptionalList(RULE_columns, NameConverter::readIdentifiers);
    node.requireTokens(AS);
    return new DdlCommand.CreateView(name, replaces, columnNames, QueryConverter.readQuery(node));
  }

  static DdlCommand convertAlter(SyntaxNode node) {
    node.requireTokens(VIEW);
    boolean ifExists = node.acceptRule(RULE_if_exists);
    QualifiedName name = NameConverter.readQualifiedName(node);
    return node.readRule(
        RULE_alter_view_action,
        action -> {
          if (!action.acceptTokens(RENAME)) {
            return new DdlCommand.Rename(
                DdlCommand.RelationKind.VIEW, name, ifExists, AlterConverter.readNewName(action));
          }
          action.acceptTokens(COLUMN);
          String columnName = action.readText();
          action.requireTokens(TO);
          return new DdlCommand.RenameViewColumn(
              name, ifExists, new AlterAction.RenameColumn(columnName, action.readText()));
        });
  }

  static DdlCommand convertCreateTableAs(SyntaxNode node) {
    node.acceptTokens(UNLOGGED);
    node.requireTokens(TABLE);
    boolean ifNotExists = node.acceptRule(RULE_if_not_exists);
    QualifiedName name = NameConverter.readQualifiedName(node);
    List<String> columnNames = NameConverter.readNamesInParentheses(node);
    List<Option> parameters =
        node.readOptionalList(RULE_storage_parameter_oid, DdlConverter::readWithParameters);
    node.requireTokens(AS);
    Query query = QueryConverter.readQuery(node);
    node.acceptTokens(WITH, DATA);
    return new DdlCommand.CreateTableAs(
        name, ifNotExists, columnNames, parameters, query, !node.acceptTokens(WITH, NO, DATA));
  }
}
