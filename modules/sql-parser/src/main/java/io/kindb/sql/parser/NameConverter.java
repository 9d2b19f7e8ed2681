package io.kindb.sql.parser;

import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.CASCADE;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.DOT;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.MINUS;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.MULTIPLY;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.ONLY;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.PLUS;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.RULE_cascade_restrict;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.RULE_identifier;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.RULE_names_in_parens;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.RULE_names_references;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.RULE_schema_qualified_name;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.RULE_signediconst;

import io.kindb.catalog.SqlException;
import io.kindb.catalog.SqlState;
import io.kindb.sql.ast.QualifiedName;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Converts names, lists of names and integer constants. */
final class NameConverter {
  private NameConverter() {}

  static @Nullable String readOptionalIdentifier(SyntaxNode parent) {
    return parent.peekRule() == RULE_identifier ? parent.readText() : null;
  }

  static List<String> readIdentifiers(SyntaxNode parent) {
    return parent.readRules(RULE_identifier, SyntaxNode::readText);
  }

  static QualifiedName readQualifiedName(SyntaxNode parent) {
    return parent.readRule(RULE_schema_qualified_name, NameConverter::convertQualifiedName);
  }

  static List<QualifiedName> readQualifiedNames(SyntaxNode parent) {
    return parent.readRules(RULE_schema_qualified_name, NameConverter::convertQualifiedName);
  }

  /** Reads {@code [ONLY] name [*]}. Tables have no descendants, so the three forms are equal. */
  static QualifiedName readTableName(SyntaxNode parent) {
    parent.acceptTokens(ONLY);
    QualifiedName name = readQualifiedName(parent);
    parent.acceptTokens(MULTIPLY);
    return name;
  }

  /** Reads the name of a collation or an operator class, and drops the schema pg_catalog. */
  static QualifiedName readBuiltInName(SyntaxNode parent) {
    QualifiedName name = parent.readNextRule(NameConverter::convertQualifiedName);
    if (name.hasUserSchema()) {
      throw new SqlException(
          SqlState.INVALID_SCHEMA_NAME, "schema \"%s\" does not exist".formatted(name.schema()));
    }
    return "pg_catalog".equals(name.schema()) ? QualifiedName.of(name.name()) : name;
  }

  /** Reads a name in any schema, and omits {@code pg_catalog}. */
  static QualifiedName readFunctionName(SyntaxNode parent) {
    QualifiedName name = parent.readNextRule(NameConverter::convertQualifiedName);
    return "pg_catalog".equals(name.schema()) ? QualifiedName.of(name.name()) : name;
  }

  /** Reads names that the grammar allows to be qualified and PostgreSQL does not. */
  static List<String> readSimpleNames(SyntaxNode parent) {
    return parent.readRules(
        RULE_schema_qualified_name,
        node -> {
          String name = node.readText();
          if (node.hasNext()) {
            throw node.getNextToken().createSyntaxError();
          }
          return name;
        });
  }

  static List<String> readNamesInParentheses(SyntaxNode parent) {
    return parent.readOptionalList(
        RULE_names_in_parens,
        node -> node.readRule(RULE_names_references, NameConverter::readSimpleNames));
  }

  /** Returns the dot-separated parts of a name. */
  static List<String> convertNameParts(SyntaxNode node) {
    List<String> parts = new ArrayList<>();
    do {
      parts.add(node.readText());
    } while (node.acceptTokens(DOT));
    return parts;
  }

  /** Reads an optional CASCADE or RESTRICT, and returns whether it is CASCADE. */
  static boolean readCascade(SyntaxNode parent) {
    return parent.peekRule() == RULE_cascade_restrict && parent.readToken().getType() == CASCADE;
  }

  /** Converts an optionally signed integer constant. */
  static long convertInteger(SyntaxNode node) {
    if (node.peekRule() == RULE_signediconst) {
      return node.readNextRule(NameConverter::convertInteger);
    }
    String sign = node.acceptTokens(MINUS) ? "-" : "";
    node.acceptTokens(PLUS);
    SqlToken digits = node.readToken();
    try {
      return Long.parseLong(sign + digits.getText());
    } catch (NumberFormatException _) {
      if (!digits.getText().chars().allMatch(Character::isDigit)) {
        throw digits.addPosition(
            new SqlException(
                SqlState.INVALID_TEXT_REPRESENTATION,
                "invalid input syntax for type bigint: \"%s%s\""
                    .formatted(sign, digits.getText())));
      }
      throw digits.addPosition(
          new SqlException(
              SqlState.NUMERIC_VALUE_OUT_OF_RANGE,
              "value \"%s%s\" is out of range for type bigint".formatted(sign, digits.getText())));
    }
  }

  private static QualifiedName convertQualifiedName(SyntaxNode node) {
    List<String> parts = convertNameParts(node);
    if (parts.size() > 2) {
      throw node.createUnsupportedError("a name qualified with a database");
    }
    return new QualifiedName(parts.size() == 2 ? parts.getFirst() : null, parts.getLast());
  }
}
