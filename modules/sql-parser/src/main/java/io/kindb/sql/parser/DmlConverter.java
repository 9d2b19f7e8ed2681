package io.kindb.sql.parser;

import static io.kindb.sql.parser.ExpressionConverter.readClause;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.AS;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.CONFLICT;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.CONSTRAINT;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.DEFAULT;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.DELETE;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.DO;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.EQUAL;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.FROM;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.INSERT;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.INTO;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.LEFT_PAREN;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.NOTHING;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.ON;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.OVERRIDING;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.RETURNING;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.ROW;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.RULE_conflict_action;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.RULE_conflict_object;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.RULE_delete_stmt_for_psql;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.RULE_indirection_identifier;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.RULE_insert_columns;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.RULE_insert_stmt_for_psql;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.RULE_returning_select_list_with_alias;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.RULE_table_subquery;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.RULE_update_set;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.RULE_update_stmt_for_psql;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.SET;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.SYSTEM;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.UPDATE;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.USING;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.VALUE;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.VALUES;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.WHERE;

import io.kindb.sql.ast.DmlStatement.Assignment;
import io.kindb.sql.ast.DmlStatement.Delete;
import io.kindb.sql.ast.DmlStatement.Insert;
import io.kindb.sql.ast.DmlStatement.OnConflict;
import io.kindb.sql.ast.DmlStatement.Update;
import io.kindb.sql.ast.Expression;
import io.kindb.sql.ast.IndexKey;
import io.kindb.sql.ast.Query;
import io.kindb.sql.ast.Query.CommonTable;
import io.kindb.sql.ast.Query.Values;
import io.kindb.sql.ast.SelectItem;
import io.kindb.sql.ast.Statement;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Converts INSERT, UPDATE and DELETE. */
final class DmlConverter {
  private static final Query DEFAULT_VALUES = Query.of(new Values(List.of(List.of())));

  private DmlConverter() {}

  /** Converts a query or a DML statement. */
  static Statement convertDataStatement(SyntaxNode node) {
    return switch (node.peekRule()) {
      case RULE_insert_stmt_for_psql -> node.readNextRule(DmlConverter::convertInsert);
      case RULE_update_stmt_for_psql -> node.readNextRule(DmlConverter::convertUpdate);
      case RULE_delete_stmt_for_psql -> node.readNextRule(DmlConverter::convertDelete);
      default -> QueryConverter.readQuery(node);
    };
  }

  private static Insert convertInsert(SyntaxNode node) {
    List<CommonTable> with = QueryConverter.readWith(node);
    node.requireTokens(INSERT, INTO);
    return new Insert(
        with,
        NameConverter.readQualifiedName(node),
        readAlias(node),
        node.readOptionalList(RULE_insert_columns, DmlConverter::readTargetColumns),
        node.acceptTokens(OVERRIDING, SYSTEM, VALUE),
        node.acceptTokens(DEFAULT, VALUES) ? DEFAULT_VALUES : QueryConverter.readQuery(node),
        node.acceptTokens(ON, CONFLICT) ? readOnConflict(node) : null,
        readReturning(node));
  }

  private static OnConflict readOnConflict(SyntaxNode node) {
    record Target(@Nullable IndexKey key, @Nullable String constraintName) {}
    Target target =
        node.readOptionalRule(
            RULE_conflict_object,
            object ->
                object.acceptTokens(ON, CONSTRAINT)
                    ? new Target(null, object.readText())
                    : new Target(
                        new IndexKey(
                            DdlConverter.readIndexParts(object),
                            DdlConverter.readIndexPredicate(object)),
                        null));
    return node.readRule(
        RULE_conflict_action,
        action -> {
          List<Assignment> assignments = List.of();
          if (!action.acceptTokens(DO, NOTHING)) {
            if (target == null) {
              throw action.createSyntaxError(
                  "ON CONFLICT DO UPDATE requires inference specification or constraint name");
            }
            action.requireTokens(DO, UPDATE);
            assignments = readAssignments(action);
          }
          return target == null
              ? new OnConflict(null, null, assignments, null)
              : new OnConflict(
                  target.key(), target.constraintName(), assignments, readClause(action, WHERE));
        });
  }

  private static Update convertUpdate(SyntaxNode node) {
    List<CommonTable> with = QueryConverter.readWith(node);
    node.requireTokens(UPDATE);
    return new Update(
        with,
        NameConverter.readTableName(node),
        readAlias(node),
        readAssignments(node),
        FromConverter.readFromList(node, FROM),
        readClause(node, WHERE),
        readReturning(node));
  }

  private static Delete convertDelete(SyntaxNode node) {
    List<CommonTable> with = QueryConverter.readWith(node);
    node.requireTokens(DELETE, FROM);
    return new Delete(
        with,
        NameConverter.readTableName(node),
        readAlias(node),
        FromConverter.readFromList(node, USING),
        readClause(node, WHERE),
        readReturning(node));
  }

  private static @Nullable String readAlias(SyntaxNode node) {
    node.acceptTokens(AS);
    return NameConverter.readOptionalIdentifier(node);
  }

  private static List<String> readTargetColumns(SyntaxNode parent) {
    return parent.readRules(
        RULE_indirection_identifier,
        node -> {
          String columnName = node.readText();
          if (node.hasNext()) {
            throw node.createUnsupportedError("a field or subscript in a target column");
          }
          return columnName;
        });
  }

  private static List<Assignment> readAssignments(SyntaxNode parent) {
    parent.requireTokens(SET);
    return parent.readRules(RULE_update_set, DmlConverter::convertAssignment);
  }

  private static Assignment convertAssignment(SyntaxNode node) {
    boolean hasColumnList = node.getTokenTypeAt(0) == LEFT_PAREN;
    List<String> columnNames = readTargetColumns(node);
    node.requireTokens(EQUAL);
    boolean isRow = node.acceptTokens(ROW);
    if (node.peekRule() == RULE_table_subquery) {
      throw node.createUnsupportedError("assigning a subquery to a column list");
    }
    List<Expression> values = QueryConverter.readRowValues(node);
    if (hasColumnList && !isRow && values.size() == 1) {
      throw node.createUnsupportedError("assigning one value without ROW to a column list");
    }
    if (!hasColumnList
        && values.getFirst() instanceof Expression.Star star
        && star.table() != null) {
      throw node.createUnsupportedError("a reference to a whole row");
    }
    return new Assignment(columnNames, values);
  }

  private static List<SelectItem> readReturning(SyntaxNode parent) {
    return parent.readOptionalList(
        RULE_returning_select_list_with_alias,
        node -> {
          node.requireTokens(RETURNING);
          return QueryConverter.readSelectList(node);
        });
  }
}
