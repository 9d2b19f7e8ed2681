package io.kindb.sql.ddl;

import io.kindb.sql.expression.EvaluationContext;

/** What the session of {@code kindb dump} and its node tell each other. */
public final class DumpMarkers {
  /** Is on in the session of a dump. */
  public static final String DUMPING_SETTING = "kindb.dumping";

  /**
   * Follows a definition that {@link ChangedExpressions} affects, in the catalog queries of a dump.
   * Nodes and dump commands of release 0.3.0 use the same text.
   */
  public static final String CHANGED_EXPRESSION = " /* outdated */";

  private DumpMarkers() {}

  public static boolean isDumping(EvaluationContext context) {
    return "on".equals(context.findSetting(DUMPING_SETTING));
  }
}
