package io.kindb.sql.parser;

import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.ALWAYS;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.AS;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.DEFAULT;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.GENERATED;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.NOT;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.NULL;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.RULE_collate_identifier;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.RULE_constr_body;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.RULE_constraint_common;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.RULE_table_column_definition;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.STORED;

import io.kindb.catalog.SqlException;
import io.kindb.catalog.SqlState;
import io.kindb.sql.ast.ColumnDefinition;
import io.kindb.sql.ast.Expression;
import io.kindb.sql.ast.TableConstraint;
import io.kindb.sql.ast.TypeName;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Converts one column definition. Its key and CHECK constraints become table constraints. */
final class ColumnConverter {
  private final String columnName;
  private @Nullable Boolean notNull;
  private @Nullable Expression defaultExpression;
  private @Nullable Expression generation;
  private ColumnDefinition.@Nullable Identity identity;

  private ColumnConverter(String columnName) {
    this.columnName = columnName;
  }

  /** Reads a column and appends its key and CHECK constraints to {@code constraints}. */
  static ColumnDefinition readColumn(SyntaxNode parent, List<TableConstraint> constraints) {
    return parent.readRule(
        RULE_table_column_definition,
        node -> new ColumnConverter(node.readText()).readDefinition(node, constraints));
  }

  /** Reads an optional COLLATE clause, which has no effect. */
  static void readCollation(SyntaxNode node, TypeName type) {
    if (node.peekRule() == RULE_collate_identifier) {
      String collation = ExpressionConverter.readCollation(node);
      if (!List.of("text", "varchar", "bpchar", "name").contains(type.name())) {
        throw new SqlException(
            SqlState.DATATYPE_MISMATCH, "collations are not supported by type " + type.name());
      }
      if (!List.of("default", "C", "POSIX").contains(collation)) {
        throw node.createUnsupportedError("collation \"" + collation + "\"");
      }
    }
  }

  private ColumnDefinition readDefinition(SyntaxNode node, List<TableConstraint> constraints) {
    TypeName type = TypeConverter.readType(node);
    readCollation(node, type);
    while (node.peekRule() == RULE_constraint_common) {
      node.visitRule(RULE_constraint_common, clause -> readConstraint(clause, constraints));
    }
    if (identity != null && defaultExpression != null) {
      throw createConflictError(node, "both default and identity specified");
    }
    if (generation != null && (identity != null || defaultExpression != null)) {
      throw createConflictError(
          node,
          "both %s and generation expression specified"
              .formatted(identity != null ? "identity" : "default"));
    }
    return new ColumnDefinition(columnName, type, notNull, defaultExpression, identity, generation);
  }

  private void readConstraint(SyntaxNode node, List<TableConstraint> constraints) {
    String name = ConstraintConverter.readName(node);
    switch (node.getNextToken().getType()) {
      case NOT, NULL -> node.visitRule(RULE_constr_body, this::readNullability);
      case DEFAULT -> node.visitRule(RULE_constr_body, this::readDefault);
      case GENERATED -> node.visitRule(RULE_constr_body, this::readGenerated);
      default -> constraints.add(ConstraintConverter.readBodyAndAttributes(node, name, columnName));
    }
  }

  private void readNullability(SyntaxNode node) {
    setNotNull(node, node.acceptTokens(NOT));
    node.requireTokens(NULL);
    if (node.hasNext()) {
      throw node.getNextToken().createSyntaxError();
    }
  }

  private void readDefault(SyntaxNode node) {
    if (defaultExpression != null) {
      throw createConflictError(node, "multiple default values specified");
    }
    defaultExpression = ExpressionConverter.readClause(node, DEFAULT);
  }

  private void readGenerated(SyntaxNode node) {
    if (!node.acceptTokens(GENERATED, ALWAYS, AS)) {
      readIdentity(node);
      return;
    }
    if (generation != null) {
      throw createConflictError(node, "multiple generation clauses specified");
    }
    generation = ExpressionConverter.readExpression(node);
    if (!node.acceptTokens(STORED)) {
      throw node.createUnsupportedError("a generated column that is not STORED");
    }
  }

  private void readIdentity(SyntaxNode node) {
    if (identity != null) {
      throw createConflictError(node, "multiple identity specifications");
    }
    identity = SequenceConverter.readIdentity(node);
    setNotNull(node, true);
  }

  private void setNotNull(SyntaxNode node, boolean declaredNotNull) {
    if (notNull != null && notNull != declaredNotNull) {
      throw createConflictError(node, "conflicting NULL/NOT NULL declarations");
    }
    notNull = declaredNotNull;
  }

  private SqlException createConflictError(SyntaxNode node, String conflict) {
    return node.createSyntaxError("%s for column \"%s\"".formatted(conflict, columnName));
  }
}
