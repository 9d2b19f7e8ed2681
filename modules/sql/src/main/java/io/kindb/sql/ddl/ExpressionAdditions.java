package io.kindb.sql.ddl;

import io.kindb.runtime.ClusterFeature;
import io.kindb.sql.ast.Expression;
import java.util.regex.Pattern;

/** Keeps a stored expression within what the nodes of the previous release can evaluate. */
final class ExpressionAdditions {
  private static final Pattern FUNCTION_NAMES =
      Pattern.compile("hash(text|int4|int8)(extended)?|sha(224|384|512)");

  private ExpressionAdditions() {}

  static void checkNode(CatalogDraft draft, Expression node) {
    String subject =
        switch (node) {
          case Expression.FunctionCall call
              when FUNCTION_NAMES.matcher(call.name().name()).matches() ->
              "a stored call of " + call.name();
          case Expression.NamedArgument _ -> "a stored call with a named argument";
          case Expression.Cast cast when cast.type().name().matches("(var)?bit") ->
              "a stored cast to bit";
          default -> null;
        };
    if (subject != null) {
      draft.checkFeature(ClusterFeature.EXPRESSIONS_OF_VERSION_7, subject);
    }
  }
}
