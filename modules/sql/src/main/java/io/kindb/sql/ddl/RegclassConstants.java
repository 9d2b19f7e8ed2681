package io.kindb.sql.ddl;

import io.kindb.sql.ast.Expression;
import io.kindb.sql.ast.Expression.Cast;
import io.kindb.sql.ast.Expression.FunctionCall;
import io.kindb.sql.ast.Expression.Literal;
import io.kindb.sql.ast.QualifiedName;
import io.kindb.sql.ast.TypeName;
import io.kindb.sql.parser.Identifiers;
import io.kindb.sql.parser.SqlFormatter;
import io.kindb.sql.parser.SqlParser;
import java.util.IdentityHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Rewrites the constants {@code 'name'::regclass} in stored expressions, apart from {@link
 * SequenceReferences}. One whose relation did not exist has no schema, and is resolved on the
 * search path of each INSERT.
 */
public final class RegclassConstants {
  private RegclassConstants() {}

  /** Returns {@code expression} with the schema of each existing relation in its constants. */
  static Expression qualifyNames(CatalogDraft draft, String databaseName, Expression expression) {
    return replaceNames(
        expression,
        name -> {
          CatalogRelation relation =
              draft.findRelation(Identifiers.parseQualifiedName(name, databaseName));
          return relation == null ? null : createLiteral(relation, relation.getName());
        });
  }

  /** As {@link #qualifyNames}, for a stored {@code text}, in which a name may be malformed. */
  static String qualifyStoredNames(
      String text, Function<QualifiedName, @Nullable CatalogRelation> resolver) {
    return replaceNames(
        text,
        name -> {
          CatalogRelation relation =
              name.matches("(?U)[\\w$]+|\"[^\"]+\"")
                  ? resolver.apply(Identifiers.parseQualifiedName(name, ""))
                  : null;
          return relation == null ? null : createLiteral(relation, relation.getName());
        });
  }

  /** Rewrites the stored expressions that name {@code relation} with its schema. */
  static void renameRelation(CatalogDraft draft, CatalogRelation relation, String newName) {
    String oldName = createLiteral(relation, relation.getName()).text();
    Function<String, @Nullable Expression> mapping =
        name -> name.equals(oldName) ? createLiteral(relation, newName) : null;
    StoredText.listTexts(draft)
        .forEach(stored -> stored.replaceText(replaceNames(stored.text(), mapping)));
  }

  /**
   * Returns the default {@code text} with each name that has no schema cast through {@code text},
   * so that DDL with the result does not resolve it.
   */
  public static String deferUnqualifiedNames(String text) {
    return replaceNames(
        text,
        name ->
            name.replaceAll("\"[^\"]*\"", "").contains(".")
                ? null
                : new Cast(new Literal(Literal.Kind.STRING, name), TypeName.of("text")));
  }

  /** Returns the text of a constant that names {@code relation} with its schema. */
  static String formatName(CatalogRelation relation) {
    return createLiteral(relation, relation.getName()).text();
  }

  /** Returns the texts of the constants in the stored {@code text}. */
  static Set<String> listNames(String text) {
    var names = new LinkedHashSet<String>();
    replaceNames(
        text,
        name -> {
          names.add(name);
          return null;
        });
    return names;
  }

  private static Literal createLiteral(CatalogRelation relation, String name) {
    return new Literal(
        Literal.Kind.STRING,
        Identifiers.quoteIdentifier(relation.getNamespace().schemaName())
            + "."
            + Identifiers.quoteIdentifier(name));
  }

  private static String replaceNames(String text, Function<String, @Nullable Expression> mapping) {
    if (!text.contains("regclass")) {
      return text;
    }
    Expression expression = SqlParser.parseExpression(text);
    Expression result = replaceNames(expression, mapping);
    return result.equals(expression) ? text : SqlFormatter.formatExpression(result);
  }

  /** {@code mapping} returns the replacement of a name's literal, or null to keep it. */
  private static Expression replaceNames(
      Expression expression, Function<String, @Nullable Expression> mapping) {
    var replacements = new IdentityHashMap<Expression, Expression>();
    List<Expression> nodes = StoredExpressions.streamNodes(expression).toList();
    for (Expression node : nodes) {
      if (node instanceof Cast(Literal literal, TypeName type)
          && type.equals(SequenceReferences.REGCLASS)
          && literal.kind() == Literal.Kind.STRING
          && !literal.text().matches("\\d+|-")) {
        replacements.computeIfAbsent(literal, _ -> mapping.apply(literal.text()));
      }
    }
    for (Expression node : nodes) {
      if (SequenceReferences.isNextValueCall(node)
          && ((FunctionCall) node).arguments().getFirst() instanceof Cast cast) {
        replacements.remove(cast.operand());
      }
    }
    return replacements.isEmpty()
        ? expression
        : SqlParser.parseExpression(
            SqlFormatter.formatExpression(
                expression, node -> replacements.getOrDefault(node, node)));
  }
}
