package io.kindb.control.plan;

import io.kindb.catalog.Catalog;
import java.util.ArrayList;
import java.util.List;

/**
 * One catalog version of a schema change.
 *
 * @param delta the difference from the preceding version
 * @param works what runs, in order, after the version is rolled out
 * @param rollback the versions that lead from this one back to the base; empty if there is no
 *     return
 */
public record RolloutStep(CatalogDelta delta, List<Work> works, List<CatalogDelta> rollback) {
  /** Returns the relations whose data nothing needs after this step; {@code source} precedes it. */
  public List<Integer> listAbandonedRelationIds(Catalog source) {
    var relationIds = new ArrayList<>(delta.listDroppedRelationIds(source));
    for (Work work : works) {
      if (work instanceof Work.CopyRows copy && copy.scratchRelationId() != 0) {
        relationIds.add(copy.scratchRelationId());
      } else if (work instanceof Work.MarkChanges mark) {
        relationIds.add(mark.markerRelationId());
      }
    }
    return relationIds;
  }

  /** Returns whether the step fills an index or the copy of a table. */
  public boolean hasBackfill() {
    return works.stream().anyMatch(work -> work.writesEntries() || work instanceof Work.CopyRows);
  }

  /** Returns this step with a next id of at least {@code minNextId} in all its versions. */
  public RolloutStep reserveIds(int minNextId) {
    return new RolloutStep(
        delta.reserveIds(minNextId),
        works,
        rollback.stream().map(undo -> undo.reserveIds(minNextId)).toList());
  }

  /** Returns the steps that undo the change from this version on. */
  public List<RolloutStep> createRollbackSteps() {
    return rollback.stream().map(undo -> new RolloutStep(undo, List.of(), List.of())).toList();
  }
}
