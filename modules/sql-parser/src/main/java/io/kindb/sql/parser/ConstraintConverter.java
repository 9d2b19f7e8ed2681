package io.kindb.sql.parser;

import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.ACTION;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.CHECK;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.CONSTRAINT;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.DEFERRABLE;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.DEFERRED;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.DELETE;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.DISTINCT;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.EXCLUDE;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.FOREIGN;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.FULL;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.INDEX;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.INITIALLY;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.KEY;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.MATCH;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.NO;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.NOT;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.NULL;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.NULLS;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.ON;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.PRIMARY;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.REFERENCES;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.RULE_action;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.RULE_all_op;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.RULE_cascade_restrict;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.RULE_changed_action;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.RULE_constr_body;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.RULE_constraint_common;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.RULE_index_column;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.RULE_index_parameters;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.RULE_names_with_period;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.RULE_names_without_overlaps;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.RULE_nulls_distinction;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.RULE_table_deferrable;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.RULE_table_initialy_immed;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.SET;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.SIMPLE;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.UNIQUE;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.UPDATE;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.USING;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.VALID;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.WHERE;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.WITH;

import io.kindb.catalog.ForeignKey;
import io.kindb.catalog.Index;
import io.kindb.catalog.ReferentialAction;
import io.kindb.sql.ast.Expression;
import io.kindb.sql.ast.IndexKey;
import io.kindb.sql.ast.QualifiedName;
import io.kindb.sql.ast.TableConstraint;
import io.kindb.sql.ast.TableConstraint.Check;
import io.kindb.sql.ast.TableConstraint.PrimaryKey;
import io.kindb.sql.ast.TableConstraint.References;
import io.kindb.sql.ast.TableConstraint.Unique;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Converts PRIMARY KEY, UNIQUE, EXCLUDE, CHECK and foreign-key constraints, in table or column
 * form.
 */
final class ConstraintConverter {
  /** The clauses that follow a constraint's body. */
  private record Attributes(ForeignKey.Timing timing, boolean notValid) {}

  private record Action(ReferentialAction action, List<String> columnNames) {}

  private static final Action DEFAULT_ACTION = new Action(ReferentialAction.NO_ACTION, List.of());

  private final @Nullable String name;
  private final @Nullable String columnName;
  private final Attributes attributes;

  private ConstraintConverter(
      @Nullable String name, @Nullable String columnName, Attributes attributes) {
    this.name = name;
    this.columnName = columnName;
    this.attributes = attributes;
  }

  /** Reads a constraint of the column {@code columnName}, or of the table if that is null. */
  static TableConstraint readConstraint(SyntaxNode parent, @Nullable String columnName) {
    return parent.readRule(
        RULE_constraint_common, node -> readBodyAndAttributes(node, readName(node), columnName));
  }

  static @Nullable String readName(SyntaxNode node) {
    return node.acceptTokens(CONSTRAINT) ? node.readText() : null;
  }

  static TableConstraint readBodyAndAttributes(
      SyntaxNode node, @Nullable String name, @Nullable String columnName) {
    return node.readRule(
        RULE_constr_body,
        body -> new ConstraintConverter(name, columnName, readAttributes(node)).convertBody(body));
  }

  /** Reads an optional NULLS DISTINCT, which is the default. */
  static void readNullsDistinct(SyntaxNode parent) {
    if (parent.peekRule() == RULE_nulls_distinction) {
      parent.visitRule(RULE_nulls_distinction, node -> node.requireTokens(NULLS, DISTINCT));
    }
  }

  private static Attributes readAttributes(SyntaxNode node) {
    boolean notValid = node.acceptTokens(NOT, VALID);
    Boolean deferrable =
        node.readOptionalRule(
            RULE_table_deferrable,
            clause -> {
              boolean negated = clause.acceptTokens(NOT);
              clause.requireTokens(DEFERRABLE);
              return !negated;
            });
    boolean deferred =
        node.peekRule() == RULE_table_initialy_immed
            && node.readNextRule(
                clause -> {
                  clause.requireTokens(INITIALLY);
                  return clause.readToken().getType() == DEFERRED;
                });
    if (!deferred) {
      return new Attributes(
          Boolean.TRUE.equals(deferrable)
              ? ForeignKey.Timing.INITIALLY_IMMEDIATE
              : ForeignKey.Timing.NOT_DEFERRABLE,
          notValid);
    }
    if (Boolean.FALSE.equals(deferrable)) {
      throw node.createSyntaxError("constraint declared INITIALLY DEFERRED must be DEFERRABLE");
    }
    return new Attributes(ForeignKey.Timing.INITIALLY_DEFERRED, notValid);
  }

  private TableConstraint convertBody(SyntaxNode node) {
    if (node.acceptTokens(FOREIGN, KEY) || node.peekToken() == REFERENCES) {
      return readForeignKey(node);
    }
    if (node.acceptTokens(EXCLUDE)) {
      return readExclusion(node);
    }
    if (node.peekToken() != UNIQUE) {
      checkNotDeferrable(node, "on a PRIMARY KEY or CHECK constraint");
    }
    if (node.acceptTokens(CHECK)) {
      return new Check(name, ExpressionConverter.readExpression(node), attributes.notValid());
    }
    if (attributes.notValid()) {
      throw node.createUnsupportedError("NOT VALID on a PRIMARY KEY or UNIQUE constraint");
    }
    if (node.acceptTokens(PRIMARY, KEY)) {
      return readKey(node, true);
    }
    node.requireTokens(UNIQUE);
    readNullsDistinct(node);
    return readKey(node, false);
  }

  private TableConstraint readExclusion(SyntaxNode node) {
    if (columnName != null) {
      throw node.getFirstToken().createSyntaxError();
    }
    if (attributes.notValid()) {
      throw node.createUnsupportedError("NOT VALID on an EXCLUDE constraint");
    }
    String method = node.acceptTokens(USING) ? node.readText() : "btree";
    if (!method.matches("btree|gist|hash")) {
      throw node.createUnsupportedError("an exclusion constraint with the access method " + method);
    }
    var parts = new ArrayList<Expression>();
    while (node.peekRule() == RULE_index_column) {
      parts.add(node.readNextRule(DdlConverter::convertIndexPart));
      node.requireTokens(WITH);
      if (!node.getNextToken().getText().equals("=")) {
        throw node.createUnsupportedError("an exclusion constraint with another operator than =");
      }
      node.acceptRule(RULE_all_op);
    }
    if (method.equals("hash") && parts.size() > 1) {
      throw node.createUnsupportedError("a hash index on several columns");
    }
    List<String> includedNames =
        node.readRule(RULE_index_parameters, DdlConverter::readIncludedNames);
    Expression predicate =
        node.acceptTokens(WHERE) ? ExpressionConverter.readExpression(node) : null;
    return new TableConstraint.Exclusion(
        name,
        Index.ExclusionMethod.valueOf(method.toUpperCase(Locale.ROOT)),
        new IndexKey(List.copyOf(parts), predicate),
        includedNames,
        attributes.timing());
  }

  private void checkNotDeferrable(SyntaxNode node, String context) {
    if (attributes.timing() != ForeignKey.Timing.NOT_DEFERRABLE) {
      throw node.createUnsupportedError("DEFERRABLE " + context);
    }
  }

  private TableConstraint readKey(SyntaxNode node, boolean isPrimaryKey) {
    List<String> declaredNames =
        node.readOptionalList(RULE_names_without_overlaps, NameConverter::readSimpleNames);
    return node.readRule(
        RULE_index_parameters,
        parameters -> {
          if (declaredNames.isEmpty()
              && columnName == null
              && parameters.acceptTokens(USING, INDEX)) {
            checkNotDeferrable(node, "with USING INDEX");
            return new TableConstraint.UsingIndex(
                name, isPrimaryKey, NameConverter.readSimpleNames(parameters).getFirst());
          }
          List<String> columnNames = chooseColumns(node, declaredNames);
          return isPrimaryKey
              ? new PrimaryKey(name, columnNames)
              : new Unique(
                  name,
                  columnNames,
                  DdlConverter.readIncludedNames(parameters),
                  attributes.timing());
        });
  }

  /** A table constraint must list its columns, and a column constraint must not. */
  private List<String> chooseColumns(SyntaxNode node, List<String> declaredNames) {
    if (declaredNames.isEmpty() == (columnName == null)) {
      throw node.getFirstToken().createSyntaxError();
    }
    return columnName == null ? declaredNames : List.of(columnName);
  }

  private TableConstraint readForeignKey(SyntaxNode node) {
    List<String> columnNames =
        chooseColumns(
            node, node.readOptionalList(RULE_names_with_period, NameConverter::readSimpleNames));
    node.requireTokens(REFERENCES);
    QualifiedName parentTable = NameConverter.readQualifiedName(node);
    List<String> parentColumnNames =
        node.readOptionalList(RULE_names_with_period, NameConverter::readSimpleNames);
    node.acceptTokens(MATCH, SIMPLE);
    boolean matchFull = node.acceptTokens(MATCH, FULL);
    Map<Integer, Action> actionsByEvent = new HashMap<>();
    while (node.peekRule() == RULE_changed_action) {
      node.visitRule(RULE_changed_action, clause -> readActionClause(clause, actionsByEvent));
    }
    Action onDelete = actionsByEvent.getOrDefault(DELETE, DEFAULT_ACTION);
    Action onUpdate = actionsByEvent.getOrDefault(UPDATE, DEFAULT_ACTION);
    if (!onUpdate.columnNames().isEmpty()) {
      throw node.createUnsupportedError("a column list with ON UPDATE SET NULL");
    }
    return new References(
        name,
        columnNames,
        parentTable,
        parentColumnNames,
        matchFull,
        onDelete.action(),
        onDelete.columnNames(),
        onUpdate.action(),
        attributes.timing(),
        attributes.notValid());
  }

  private static void readActionClause(SyntaxNode node, Map<Integer, Action> actionsByEvent) {
    node.requireTokens(ON);
    SqlToken event = node.readToken();
    if (actionsByEvent.put(
            event.getType(), node.readRule(RULE_action, ConstraintConverter::convertAction))
        != null) {
      throw event.createSyntaxError();
    }
  }

  /** SET DEFAULT is unsupported because its cascade step could fail after the commit (I9). */
  private static Action convertAction(SyntaxNode node) {
    if (node.acceptTokens(NO, ACTION)) {
      return DEFAULT_ACTION;
    }
    if (node.peekRule() == RULE_cascade_restrict) {
      return new Action(
          NameConverter.readCascade(node) ? ReferentialAction.CASCADE : ReferentialAction.RESTRICT,
          List.of());
    }
    if (!node.acceptTokens(SET, NULL)) {
      throw node.createUnsupportedError("the referential action SET DEFAULT");
    }
    return new Action(ReferentialAction.SET_NULL, NameConverter.readNamesInParentheses(node));
  }
}
