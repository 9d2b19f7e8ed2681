package io.kindb.control.job;

import io.kindb.catalog.Catalog;
import io.kindb.catalog.SqlException;
import io.kindb.catalog.SqlState;
import io.kindb.control.plan.CatalogDelta;
import io.kindb.control.plan.CatalogSizes;
import io.kindb.control.plan.RolloutStep;
import java.util.List;

/**
 * Refuses a schema change that the smallest node could not hold, before it is logged. Every node
 * loads the catalog and the running job at each start, so a restart would not help.
 */
record CatalogLimits(long memoryBudgetBytes) {
  private static final int CATALOG_DIVISOR = 8;
  private static final int JOB_DIVISOR = 3;

  void checkChange(Catalog base, List<RolloutStep> steps, List<CatalogDelta> rollback) {
    checkCatalogSize(base, steps);
    checkJobSize(CatalogSizes.estimateJobBytes(steps, rollback));
  }

  /**
   * A catalog above the limit, as after a smaller node has joined, can still change without
   * growing.
   */
  private void checkCatalogSize(Catalog base, List<RolloutStep> steps) {
    Catalog target = base;
    for (RolloutStep step : steps) {
      target = step.delta().applyTo(target);
    }
    long targetBytes = CatalogSizes.estimateCatalogBytes(target);
    long limitBytes = memoryBudgetBytes / CATALOG_DIVISOR;
    if (targetBytes > limitBytes && targetBytes > CatalogSizes.estimateCatalogBytes(base)) {
      throw createLimitError("the catalog", targetBytes, limitBytes);
    }
  }

  private void checkJobSize(long jobBytes) {
    if (jobBytes > memoryBudgetBytes / JOB_DIVISOR) {
      throw createLimitError("the schema change", jobBytes, memoryBudgetBytes / JOB_DIVISOR);
    }
  }

  private static SqlException createLimitError(String subject, long byteCount, long limitBytes) {
    return new SqlException(
            SqlState.PROGRAM_LIMIT_EXCEEDED,
            "%s would take %d kB, and the smallest node allows %d kB"
                .formatted(subject, byteCount >> 10, limitBytes >> 10))
        .withField(
            SqlException.Field.HINT,
            "Use shorter defaults or fewer enum labels, change fewer tables at once, or give the nodes more memory.");
  }
}
