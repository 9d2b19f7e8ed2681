package io.kindb.sql.ddl;

import io.kindb.catalog.Column;
import io.kindb.catalog.Index;
import io.kindb.catalog.IndexExpressions;
import io.kindb.catalog.SqlException;
import io.kindb.catalog.SqlState;
import io.kindb.sql.ast.Expression;
import io.kindb.sql.ast.Expression.Cast;
import io.kindb.sql.ast.Expression.Literal;
import io.kindb.sql.ast.TypeName;
import io.kindb.sql.expression.EvaluationContext;
import io.kindb.sql.parser.SqlFormatter;
import io.kindb.sql.parser.SqlParser;
import io.kindb.sql.type.SqlType;
import io.kindb.sql.type.StoredValues;
import io.kindb.sql.type.TypeCodec;
import java.time.ZoneOffset;
import java.util.List;

/**
 * Carries the expression rules of a definition through a dump and a restore. An outdated one may be
 * invalid under the current rules, or disagree with its rows.
 */
public final class OutdatedDefinitions {
  /** Follows an outdated definition in the catalog queries of a dump. */
  public static final String MARKER = " /* outdated */";

  /** While it is on, new definitions get the rules of cluster version 3. */
  public static final String SETTING = "kindb.outdated_expressions";

  /** Is on in the session of a dump. */
  public static final String DUMPING_SETTING = "kindb.dumping";

  private OutdatedDefinitions() {}

  public static boolean isDumping(EvaluationContext context) {
    return "on".equals(context.findSetting(DUMPING_SETTING));
  }

  public static boolean isOutdatedIndex(Index index) {
    return index.expressions() != null && ChangedExpressions.affectsIndex(index.expressions());
  }

  public static boolean hasOutdatedDefault(Column column) {
    String text = column.defaultExpression();
    return text != null
        && column.defaultSemanticsVersion() < IndexExpressions.SEMANTICS_VERSION
        && (hasOversizedDefault(column)
            || ChangedExpressions.affectsTexts(
                List.of(column),
                List.of(
                    SqlFormatter.formatExpression(
                        SqlParser.parseExpression(text),
                        OutdatedDefinitions::replaceRelationReference))));
  }

  /** A relation's name binds only with a catalog, so a NULL of a similar type replaces it. */
  private static Expression replaceRelationReference(Expression node) {
    if (SequenceReferences.isNextValueCall(node)) {
      return new Cast(Literal.NULL, TypeName.of("int8"));
    }
    return node instanceof Cast cast && cast.type().equals(SequenceReferences.REGCLASS)
        ? new Cast(Literal.NULL, TypeName.of("oid"))
        : node;
  }

  /** Returns whether the default is a literal of cluster version 3 beyond the limits of input. */
  public static boolean hasOversizedDefault(Column column) {
    String text = column.defaultExpression();
    if (text == null
        || column.defaultSemanticsVersion() >= IndexExpressions.SEMANTICS_VERSION
        || !StoredValues.hasLimits(SqlType.of(column.type()))) {
      return false;
    }
    Expression root = SqlParser.parseExpression(text);
    if ((root instanceof Cast cast ? cast.operand() : root) instanceof Literal literal
        && literal.kind() == Literal.Kind.STRING) {
      try {
        TypeCodec.of(SqlType.of(column.type())).parseText(literal.text(), ZoneOffset.UTC);
      } catch (SqlException error) {
        return error.getSqlState() == SqlState.PROGRAM_LIMIT_EXCEEDED;
      }
    }
    return false;
  }

  /** Returns the cluster version whose rules the session's new definitions get. */
  static int selectVersion(EvaluationContext context, int activeVersion) {
    return "on".equals(context.findSetting(SETTING))
        ? IndexExpressions.SEMANTICS_VERSION - 1
        : activeVersion;
  }
}
