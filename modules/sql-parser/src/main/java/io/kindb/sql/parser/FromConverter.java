package io.kindb.sql.parser;

import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.AS;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.CROSS;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.FULL;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.INNER;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.JOIN;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.LATERAL;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.LEFT;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.ON;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.ORDINALITY;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.OUTER;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.RIGHT;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.RULE_alias_clause;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.RULE_from_function_column_def;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.RULE_from_item;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.RULE_from_primary;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.RULE_function_call;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.RULE_names_in_parens;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.RULE_names_references;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.RULE_table_subquery;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.USING;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.WITH;

import io.kindb.sql.ast.Expression;
import io.kindb.sql.ast.Expression.FunctionCall;
import io.kindb.sql.ast.FromItem;
import io.kindb.sql.ast.FromItem.Alias;
import io.kindb.sql.ast.FromItem.DerivedTable;
import io.kindb.sql.ast.FromItem.Join;
import io.kindb.sql.ast.FromItem.Relation;
import io.kindb.sql.ast.FromItem.TableFunction;
import io.kindb.sql.ast.QualifiedName;
import io.kindb.sql.ast.TypeName;
import java.util.ArrayList;
import java.util.List;

/** Converts FROM and USING lists. */
final class FromConverter {
  private FromConverter() {}

  /** Reads {@code keyword item, ...} if the next token is {@code keyword}. */
  static List<FromItem> readFromList(SyntaxNode parent, int keyword) {
    return parent.acceptTokens(keyword)
        ? parent.readRules(RULE_from_item, FromConverter::convertItem)
        : List.of();
  }

  private static FromItem readItem(SyntaxNode parent) {
    return parent.readRule(RULE_from_item, FromConverter::convertItem);
  }

  private static FromItem convertItem(SyntaxNode node) {
    if (node.peekRule() == RULE_from_primary) {
      return node.readNextRule(FromConverter::convertPrimary);
    }
    FromItem left = readItem(node);
    if (node.peekRule() == RULE_alias_clause) {
      throw node.createUnsupportedError("an alias for a join");
    }
    return node.hasNext() ? readJoin(node, left) : left;
  }

  private static Join readJoin(SyntaxNode node, FromItem left) {
    Join.Type type =
        switch (node.peekToken()) {
          case LEFT -> Join.Type.LEFT;
          case RIGHT -> Join.Type.RIGHT;
          case FULL -> Join.Type.FULL;
          default -> Join.Type.INNER;
        };
    node.acceptAnyToken(LEFT, RIGHT, FULL, INNER, CROSS);
    node.acceptTokens(OUTER);
    node.requireTokens(JOIN);
    FromItem right = readItem(node);
    Expression condition = ExpressionConverter.readClause(node, ON);
    List<QualifiedName> names =
        node.acceptTokens(USING)
            ? node.readRule(
                RULE_names_in_parens,
                list -> list.readRule(RULE_names_references, NameConverter::readQualifiedNames))
            : List.of();
    String alias = null;
    var columnNames = new ArrayList<String>();
    for (QualifiedName name : names) {
      if (TokenRewriter.JOIN_ALIAS_QUALIFIER.equals(name.schema())) {
        alias = name.name();
      } else if (name.schema() != null) {
        throw node.createSyntaxError("a column name in USING cannot be qualified");
      } else {
        columnNames.add(name.name());
      }
    }
    return new Join(type, left, right, condition, List.copyOf(columnNames), alias);
  }

  private static FromItem convertPrimary(SyntaxNode node) {
    boolean lateral = node.acceptTokens(LATERAL);
    return switch (node.peekRule()) {
      case RULE_table_subquery ->
          new DerivedTable(
              QueryConverter.readSubquery(node),
              node.readRule(RULE_alias_clause, FromConverter::readAlias),
              lateral);
      case RULE_function_call -> readTableFunction(node);
      default ->
          new Relation(
              NameConverter.readTableName(node),
              node.readOptionalRule(RULE_alias_clause, FromConverter::readAlias));
    };
  }

  private static TableFunction readTableFunction(SyntaxNode node) {
    if (!(node.readNextRule(FunctionConverter::convertCall) instanceof FunctionCall call)) {
      throw node.createUnsupportedError("a cast or row constructor in FROM");
    }
    boolean withOrdinality = node.acceptTokens(WITH, ORDINALITY);
    if (!node.hasNext()) {
      return new TableFunction(call, withOrdinality, null);
    }
    node.acceptTokens(AS);
    List<String> names = NameConverter.readIdentifiers(node);
    if (node.peekRule() != RULE_from_function_column_def) {
      return new TableFunction(call, withOrdinality, createAlias(names));
    }
    if (withOrdinality) {
      throw node.createSyntaxError("WITH ORDINALITY cannot be used with a column definition list");
    }
    String name = names.isEmpty() ? call.name().name() : names.getFirst();
    return new TableFunction(call, false, node.readNextRule(list -> readDefinitions(list, name)));
  }

  private static Alias readDefinitions(SyntaxNode node, String name) {
    var columnNames = new ArrayList<String>();
    var columnTypes = new ArrayList<TypeName>();
    while (node.hasNext()) {
      columnNames.add(node.readText());
      columnTypes.add(TypeConverter.readType(node));
    }
    return new Alias(name, List.copyOf(columnNames), List.copyOf(columnTypes));
  }

  private static Alias readAlias(SyntaxNode node) {
    node.acceptTokens(AS);
    return createAlias(NameConverter.readIdentifiers(node));
  }

  private static Alias createAlias(List<String> names) {
    return new Alias(names.getFirst(), names.subList(1, names.size()));
  }
}
