package io.kindb.sql.ddl;

import io.kindb.catalog.Column;
import io.kindb.catalog.Index;
import io.kindb.catalog.IndexExpressions;
import io.kindb.sql.expression.EvaluationContext;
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

  /** A default that names a relation binds only with a catalog, so it is not analyzed. */
  public static boolean hasOutdatedDefault(Column column) {
    String text = column.defaultExpression();
    return text != null
        && column.defaultSemanticsVersion() < IndexExpressions.SEMANTICS_VERSION
        && !text.contains("nextval")
        && !text.contains("regclass")
        && ChangedExpressions.affectsTexts(List.of(column), List.of(text));
  }

  /** Returns the cluster version whose rules the session's new definitions get. */
  static int selectVersion(EvaluationContext context, int activeVersion) {
    return "on".equals(context.findSetting(SETTING))
        ? IndexExpressions.SEMANTICS_VERSION - 1
        : activeVersion;
  }
}
