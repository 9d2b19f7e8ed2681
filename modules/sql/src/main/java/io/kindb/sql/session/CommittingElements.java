package io.kindb.sql.session;

import io.kindb.catalog.Catalog;
import io.kindb.catalog.CopyMark;
import io.kindb.catalog.Grant;
import io.kindb.catalog.Routine;
import io.kindb.catalog.View;
import io.kindb.kvclient.RetryException;
import io.kindb.sql.plan.Plan;
import java.util.List;

/**
 * Keeps statements from the functions and views that a committing block replaces. Its rows may be
 * visible already (I18).
 */
final class CommittingElements {
  private CommittingElements() {}

  /** Throws if {@code plan} must wait for the block's publication. */
  static void checkPlan(Plan plan) {
    if (plan.schema() == null || !CopyMark.precedesPublication(plan.schema().getCatalog())) {
      return;
    }
    Catalog catalog = plan.schema().getCatalog();
    List<Integer> ids = CopyMark.getMark(catalog).committingIds();
    // A function or view can reach any other.
    boolean replacesRoutine =
        catalog.streamObjects(Routine.class).anyMatch(routine -> ids.contains(routine.id()));
    boolean replacesView =
        catalog.streamObjects(View.class).anyMatch(view -> ids.contains(view.id()));
    if ((replacesRoutine && plan.routines() != null)
        || (replacesView && namesView(plan, catalog))) {
      throw new RetryException(RetryException.Reason.SCHEMA_CHANGING);
    }
  }

  private static boolean namesView(Plan plan, Catalog catalog) {
    return catalog
        .streamObjects(View.class)
        .anyMatch(
            view ->
                plan.requiredGrants()
                    .contains(new Grant(view.namespace(), view.name(), Grant.Kind.SELECT)));
  }
}
