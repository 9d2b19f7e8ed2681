package io.kindb.sql.parser;

import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.ACCESS;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.CONCURRENTLY;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.CONTINUE;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.CREATE;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.DISTINCT;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.DOMAIN;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.DROP;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.EQUAL;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.EXCLUSIVE;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.IDENTITY;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.IN;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.INCLUDE;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.INCLUDING;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.INDEX;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.LIKE;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.LOCK;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.MODE;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.NOT;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.NULLS;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.ON;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.RESTART;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.ROW;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.RULE_constraint_common;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.RULE_create_domain_statement;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.RULE_create_index_statement;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.RULE_create_sequence_statement;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.RULE_create_table_as_statement;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.RULE_create_table_statement;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.RULE_create_type_statement;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.RULE_create_view_statement;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.RULE_define_columns;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.RULE_define_table;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.RULE_drop_statements;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.RULE_if_exists;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.RULE_if_not_exists;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.RULE_including_index;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.RULE_index_column;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.RULE_index_columns;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.RULE_index_rest;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.RULE_index_where;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.RULE_like_option;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.RULE_lock_mode;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.RULE_names_references;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.RULE_null_ordering;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.RULE_nulls_distinction;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.RULE_only_table_multiply;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.RULE_order_specification;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.RULE_schema_qualified_name;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.RULE_storage_parameter_oid;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.RULE_storage_parameter_option;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.RULE_storage_parameters;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.RULE_table_column_def;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.RULE_vex;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.RULE_with_storage_parameter;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.SEQUENCE;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.SHARE;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.TABLE;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.TRUNCATE;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.TYPE;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.UNIQUE;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.UNLOGGED;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.UPDATE;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.USING;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.VIEW;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.WHERE;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.WITH;

import io.kindb.sql.ast.ColumnDefinition;
import io.kindb.sql.ast.DdlCommand;
import io.kindb.sql.ast.DdlCommand.CreateIndex;
import io.kindb.sql.ast.DdlCommand.CreateTable;
import io.kindb.sql.ast.DdlCommand.Drop;
import io.kindb.sql.ast.DdlCommand.LikeClause;
import io.kindb.sql.ast.DdlCommand.RelationKind;
import io.kindb.sql.ast.DdlCommand.Truncate;
import io.kindb.sql.ast.Expression;
import io.kindb.sql.ast.IndexKey;
import io.kindb.sql.ast.Option;
import io.kindb.sql.ast.QualifiedName;
import io.kindb.sql.ast.TableConstraint;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** Converts CREATE, DROP and TRUNCATE. */
final class DdlConverter {
  /** These order text by code point, as every index does. */
  private static final Set<String> CODE_POINT_OPERATOR_CLASSES =
      Set.of("text_pattern_ops", "varchar_pattern_ops", "bpchar_pattern_ops");

  private static final List<String> LIKE_OPTIONS =
      List.of("comments", "constraints", "defaults", "generated", "identity", "indexes");

  private DdlConverter() {}

  static DdlCommand readCreate(SyntaxNode node) {
    node.requireTokens(CREATE);
    return switch (node.peekRule()) {
      case RULE_create_table_statement -> node.readNextRule(DdlConverter::convertCreateTable);
      case RULE_create_index_statement -> node.readNextRule(DdlConverter::convertCreateIndex);
      case RULE_create_sequence_statement ->
          node.readNextRule(SequenceConverter::convertCreateSequence);

      case RULE_create_type_statement -> node.readNextRule(EnumConverter::convertCreate);
      case RULE_create_table_as_statement -> node.readNextRule(ViewConverter::convertCreateTableAs);
      case RULE_create_domain_statement -> node.readNextRule(DomainConverter::convertCreate);
      case RULE_create_view_statement -> node.readNextRule(ViewConverter::convertCreate);
      default -> throw node.createUnsupportedError();
    };
  }

  static DdlCommand convertDrop(SyntaxNode node) {
    node.requireTokens(DROP);
    int objectToken = node.getNextToken().getType();
    if (objectToken == DOMAIN) {
      return node.readRule(RULE_drop_statements, DomainConverter::convertDrop);
    }
    if (objectToken == TYPE) {
      return node.readRule(RULE_drop_statements, EnumConverter::convertDrop);
    }
    if (objectToken != TABLE
        && objectToken != INDEX
        && objectToken != SEQUENCE
        && objectToken != VIEW) {
      throw node.createUnsupportedError();
    }
    return node.readRule(
        RULE_drop_statements,
        statement -> {
          String keyword = statement.readText().toUpperCase(Locale.ROOT);
          RelationKind kind = RelationKind.valueOf(keyword);
          boolean concurrently = statement.acceptTokens(CONCURRENTLY);
          Drop drop = statement.readNextRule(targets -> convertDropTargets(targets, kind));
          if (concurrently && (drop.cascade() || drop.names().size() > 1)) {
            throw statement.createUnsupportedError(
                "DROP INDEX CONCURRENTLY with CASCADE or several indexes");
          }
          return drop;
        });
  }

  static DdlCommand convertTruncate(SyntaxNode node) {
    node.requireTokens(TRUNCATE);
    node.acceptTokens(TABLE);
    List<QualifiedName> tables =
        node.readRules(RULE_only_table_multiply, NameConverter::readTableName);
    node.acceptTokens(CONTINUE, IDENTITY);
    return new Truncate(
        tables,
        node.acceptTokens(RESTART, IDENTITY),
        NameConverter.readCascade(node),
        /* skipsTriggers= */ false);
  }

  static DdlCommand convertLockTable(SyntaxNode node) {
    node.requireTokens(LOCK);
    node.acceptTokens(TABLE);
    List<QualifiedName> tables =
        node.readRules(RULE_only_table_multiply, NameConverter::readTableName);
    if (node.acceptTokens(IN)) {
      node.visitRule(RULE_lock_mode, DdlConverter::readLockMode);
      node.requireTokens(MODE);
    }
    return new DdlCommand.LockTable(tables);
  }

  private static void readLockMode(SyntaxNode mode) {
    if (mode.getTokenTypeAt(1) == UPDATE
        || !(mode.acceptTokens(ACCESS, EXCLUSIVE)
            || mode.acceptTokens(SHARE, ROW, EXCLUSIVE)
            || mode.acceptAnyToken(EXCLUSIVE, SHARE))) {
      throw mode.createUnsupportedError("LOCK TABLE in a mode that admits other writers");
    }
  }

  /** Reads the key of an index. ASC, DESC and NULLS are storage hints that change no result. */
  static List<Expression> readIndexParts(SyntaxNode parent) {
    return parent.readRule(
        RULE_index_columns,
        list -> list.readRules(RULE_index_column, DdlConverter::convertIndexPart));
  }

  private static List<Expression> readGinParts(SyntaxNode parent, List<String> classNames) {
    return parent.readRule(
        RULE_index_columns,
        list ->
            list.readRules(
                RULE_index_column,
                node -> {
                  Expression expression = ExpressionConverter.readExpression(node);
                  classNames.add(
                      node.peekRule() == RULE_schema_qualified_name
                          ? NameConverter.readBuiltInName(node).toString()
                          : "");
                  return expression;
                }));
  }

  static List<String> readIncludedNames(SyntaxNode parent) {
    return parent.readOptionalList(
        RULE_including_index,
        node -> {
          node.requireTokens(INCLUDE);
          return NameConverter.readIdentifiers(node);
        });
  }

  static @Nullable Expression readIndexPredicate(SyntaxNode parent) {
    return parent.readOptionalRule(
        RULE_index_where,
        node -> {
          node.requireTokens(WHERE);
          return ExpressionConverter.readExpression(node);
        });
  }

  static Expression convertIndexPart(SyntaxNode node) {
    Expression expression = ExpressionConverter.readExpression(node);
    if (node.peekRule() == RULE_schema_qualified_name
        && !CODE_POINT_OPERATOR_CLASSES.contains(NameConverter.readBuiltInName(node).toString())) {
      throw node.createUnsupportedError("operator class");
    }
    node.acceptRule(RULE_order_specification);
    node.acceptRule(RULE_null_ordering);
    return expression;
  }

  static List<Option> readStorageParameters(SyntaxNode parent) {
    return parent.readRule(
        RULE_storage_parameters,
        list ->
            list.readRules(
                RULE_storage_parameter_option,
                node -> {
                  String name =
                      String.join(".", node.readNextRule(NameConverter::convertNameParts));
                  return new Option(
                      name,
                      node.acceptTokens(EQUAL)
                          ? List.of(node.readRule(RULE_vex, SessionConverter::convertSettingValue))
                          : List.of());
                }));
  }

  static List<Option> readWithParameters(SyntaxNode parent) {
    return parent.readOptionalList(
        RULE_with_storage_parameter,
        node -> {
          node.requireTokens(WITH);
          return readStorageParameters(node);
        });
  }

  static Drop convertDropTargets(SyntaxNode node, RelationKind kind) {
    boolean ifExists = node.acceptRule(RULE_if_exists);
    return new Drop(
        kind,
        node.readRule(RULE_names_references, NameConverter::readQualifiedNames),
        ifExists,
        NameConverter.readCascade(node));
  }

  private static DdlCommand convertCreateTable(SyntaxNode node) {
    node.acceptTokens(UNLOGGED);
    node.requireTokens(TABLE);
    boolean ifNotExists = node.acceptRule(RULE_if_not_exists);
    QualifiedName name = NameConverter.readQualifiedName(node);
    List<ColumnDefinition> columns = new ArrayList<>();
    List<TableConstraint> constraints = new ArrayList<>();
    List<LikeClause> likeClauses = new ArrayList<>();
    node.visitRule(
        RULE_define_table,
        definition ->
            definition.visitRule(
                RULE_define_columns,
                elements -> {
                  while (elements.peekRule() == RULE_table_column_def) {
                    elements.visitRule(
                        RULE_table_column_def,
                        element -> {
                          if (element.acceptTokens(LIKE)) {
                            likeClauses.add(readLikeClause(element, columns.size()));
                          } else {
                            readTableElement(element, columns, constraints);
                          }
                        });
                  }
                }));
    List<Option> parameters =
        node.readOptionalList(RULE_storage_parameter_oid, DdlConverter::readWithParameters);
    return new CreateTable(
        name,
        ifNotExists,
        List.copyOf(columns),
        List.copyOf(likeClauses),
        List.copyOf(constraints),
        parameters);
  }

  private static LikeClause readLikeClause(SyntaxNode node, int columnIndex) {
    QualifiedName source = NameConverter.readQualifiedName(node);
    var included = new TreeSet<String>();
    while (node.hasNext()) {
      node.visitRule(
          RULE_like_option,
          option -> {
            boolean includes = option.readToken().getType() == INCLUDING;
            String word = option.readText();
            List<String> words = word.equals("all") ? LIKE_OPTIONS : List.of(word);
            words.forEach(includes ? included::add : included::remove);
          });
    }
    return new LikeClause(source, columnIndex, included);
  }

  private static void readTableElement(
      SyntaxNode node, List<ColumnDefinition> columns, List<TableConstraint> constraints) {
    if (node.peekRule() == RULE_constraint_common) {
      constraints.add(ConstraintConverter.readConstraint(node, null));
    } else {
      columns.add(ColumnConverter.readColumn(node, constraints));
    }
  }

  private static boolean readNullsNotDistinct(SyntaxNode node) {
    node.requireTokens(NULLS);
    boolean isNegated = node.acceptTokens(NOT);
    node.requireTokens(DISTINCT);
    return isNegated;
  }

  private static DdlCommand convertCreateIndex(SyntaxNode node) {
    boolean unique = node.acceptTokens(UNIQUE);
    node.requireTokens(INDEX);
    node.acceptTokens(CONCURRENTLY);
    boolean ifNotExists = node.acceptRule(RULE_if_not_exists);
    String name = NameConverter.readOptionalIdentifier(node);
    if (ifNotExists && name == null) {
      throw node.getNextToken().createSyntaxError();
    }
    node.requireTokens(ON);
    QualifiedName table = NameConverter.readTableName(node);
    return node.readRule(
        RULE_index_rest,
        rest -> {
          String accessMethod = rest.acceptTokens(USING) ? rest.readText() : "btree";
          if (!accessMethod.equals("btree") && !accessMethod.equals("gin")) {
            throw rest.createUnsupportedError("index access method \"" + accessMethod + "\"");
          }
          var ginClasses = new ArrayList<String>();
          List<Expression> parts =
              accessMethod.equals("gin") ? readGinParts(rest, ginClasses) : readIndexParts(rest);
          List<String> includedNames = readIncludedNames(rest);
          boolean nullsNotDistinct =
              unique
                  && rest.peekRule() == RULE_nulls_distinction
                  && rest.readRule(RULE_nulls_distinction, DdlConverter::readNullsNotDistinct);
          ConstraintConverter.readNullsDistinct(rest);
          List<Option> parameters = readWithParameters(rest);
          return new CreateIndex(
              name,
              table,
              unique,
              ifNotExists,
              new IndexKey(parts, readIndexPredicate(rest)),
              List.copyOf(ginClasses),
              includedNames,
              nullsNotDistinct,
              parameters);
        });
  }
}
