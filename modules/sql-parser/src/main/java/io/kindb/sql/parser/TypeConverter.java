package io.kindb.sql.parser;

import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.ARRAY;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.BIGINT;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.BIT;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.BOOLEAN;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.CHAR;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.CHARACTER;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.DEC;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.DECIMAL;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.DOUBLE;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.FLOAT;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.INT;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.INTEGER;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.INTERVAL;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.NATIONAL;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.NCHAR;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.NUMERIC;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.PRECISION;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.REAL;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.RULE_array_type;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.RULE_data_type;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.RULE_iconst;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.RULE_precision_param;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.RULE_predefined_type;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.RULE_schema_qualified_name_nontype;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.RULE_type_length;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.RULE_vex;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.SMALLINT;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.TIME;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.TIMESTAMP;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.VARCHAR;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.VARYING;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.WITH;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.WITHOUT;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.ZONE;

import io.kindb.catalog.SqlException;
import io.kindb.catalog.SqlState;
import io.kindb.sql.ast.QualifiedName;
import io.kindb.sql.ast.TypeName;
import java.util.List;

/** Converts type names, and maps SQL's keyword spellings to PostgreSQL's internal names. */
final class TypeConverter {
  private static final int MAX_REAL_PRECISION_BITS = 24;
  private static final int MAX_DOUBLE_PRECISION_BITS = 53;

  private TypeConverter() {}

  static TypeName readType(SyntaxNode parent) {
    return parent.readRule(RULE_data_type, node -> convertType(node, List.of(1)));
  }

  /** Reads the type before a string literal, where {@code char} has no default length. */
  static TypeName readLiteralType(SyntaxNode parent) {
    return parent.readRule(RULE_data_type, node -> convertType(node, List.of()));
  }

  /** Reads the optional length, or precision and scale, that follows a type keyword. */
  static List<Integer> readModifiers(SyntaxNode parent) {
    if (parent.peekRule() != RULE_type_length && parent.peekRule() != RULE_precision_param) {
      return List.of();
    }
    return parent.readNextRule(node -> node.readRules(RULE_iconst, TypeConverter::convertModifier));
  }

  private static TypeName convertType(SyntaxNode node, List<Integer> defaultCharModifiers) {
    TypeName element =
        node.readRule(
            RULE_predefined_type, child -> convertElementType(child, defaultCharModifiers));
    boolean array = node.acceptTokens(ARRAY);
    // As in PostgreSQL, declared array bounds are not part of the type.
    while (node.acceptRule(RULE_array_type)) {
      array = true;
    }
    return new TypeName(element.name(), element.qualifiedName(), element.modifiers(), array);
  }

  private static TypeName convertElementType(SyntaxNode node, List<Integer> defaultCharModifiers) {
    if (node.peekRule() == RULE_schema_qualified_name_nontype) {
      QualifiedName qualified = NameConverter.readFunctionName(node);
      String name = "public".equals(qualified.schema()) ? qualified.name() : qualified.toString();
      return new TypeName(
          name,
          qualified.schema() == null ? null : qualified,
          node.readRules(RULE_vex, TypeConverter::convertModifier),
          false);
    }
    node.acceptTokens(NATIONAL);
    return switch (node.readToken().getType()) {
      case SMALLINT -> TypeName.of("int2");
      case INT, INTEGER -> TypeName.of("int4");
      case BIGINT -> TypeName.of("int8");
      case BOOLEAN -> TypeName.of("bool");
      case REAL -> TypeName.of("float4");
      case DOUBLE -> {
        node.requireTokens(PRECISION);
        yield TypeName.of("float8");
      }
      case FLOAT -> readFloatType(node);
      case DEC, DECIMAL, NUMERIC -> new TypeName("numeric", readModifiers(node), false);
      case VARCHAR -> new TypeName("varchar", readModifiers(node), false);
      case CHAR, CHARACTER, NCHAR -> readCharacterType(node, defaultCharModifiers);
      case BIT -> {
        boolean isVarying = node.acceptTokens(VARYING);
        List<Integer> modifiers = readModifiers(node);
        yield new TypeName(
            isVarying ? "varbit" : "bit",
            modifiers.isEmpty() ? defaultCharModifiers : modifiers,
            false);
      }
      case TIME -> readTimeType(node, "time");
      case TIMESTAMP -> readTimeType(node, "timestamp");
      case INTERVAL -> new TypeName("interval", readModifiers(node), false);
      default -> throw node.createUnsupportedError();
    };
  }

  private static TypeName readFloatType(SyntaxNode node) {
    List<Integer> modifiers = readModifiers(node);
    int precisionBits = modifiers.isEmpty() ? MAX_DOUBLE_PRECISION_BITS : modifiers.getFirst();
    if (modifiers.size() > 1 || precisionBits < 1 || precisionBits > MAX_DOUBLE_PRECISION_BITS) {
      throw new SqlException(
          SqlState.INVALID_PARAMETER_VALUE,
          "precision for type float must be between 1 and 53 bits");
    }
    return TypeName.of(precisionBits <= MAX_REAL_PRECISION_BITS ? "float4" : "float8");
  }

  private static TypeName readCharacterType(SyntaxNode node, List<Integer> defaultModifiers) {
    if (node.acceptTokens(VARYING)) {
      return new TypeName("varchar", readModifiers(node), false);
    }
    List<Integer> modifiers = readModifiers(node);
    return new TypeName("bpchar", modifiers.isEmpty() ? defaultModifiers : modifiers, false);
  }

  private static TypeName readTimeType(SyntaxNode node, String name) {
    List<Integer> modifiers = readModifiers(node);
    node.acceptTokens(WITHOUT, TIME, ZONE);
    return new TypeName(node.acceptTokens(WITH, TIME, ZONE) ? name + "tz" : name, modifiers, false);
  }

  private static int convertModifier(SyntaxNode node) {
    long modifier = NameConverter.convertInteger(node);
    if (modifier != (int) modifier) {
      throw node.getFirstToken().createSyntaxError();
    }
    return (int) modifier;
  }
}
