package io.kindb.sql.ddl;

import io.kindb.sql.expression.EvaluationContext;

/** What the sessions that write and load a dump, and their nodes, tell each other. */
public final class DumpMarkers {
  /** Is on in the session of a dump. */
  public static final String DUMPING_SETTING = "kindb.dumping";

  /**
   * Follows a definition that {@link ChangedExpressions} affects, in the catalog queries of a dump.
   * Nodes and dump commands of release 0.3.0 use the same text.
   */
  public static final String CHANGED_EXPRESSION = " /* outdated */";

  /**
   * Is on in a session that loads a dump, since the dumps of release 0.4.0 and later set it.
   * PostgreSQL and earlier releases accept the name as that of a custom setting.
   */
  public static final String LOADING_SETTING = "kindb.copy_oversized_rows";

  private DumpMarkers() {}

  public static boolean isLoadingDump(EvaluationContext context) {
    return "on".equals(context.findSetting(LOADING_SETTING));
  }

  public static boolean isDumping(EvaluationContext context) {
    return "on".equals(context.findSetting(DUMPING_SETTING));
  }
}
