package io.kindb.control.plan;

import static java.util.Objects.requireNonNull;

import io.kindb.catalog.Catalog;
import io.kindb.catalog.ForeignKey;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;

/**
 * The versions that one statement of a transaction block publishes. Each of them can be reversed.
 *
 * @param catalogs the catalog of each of {@code steps}
 * @param rollback the versions that reverse the block before the first step
 * @param commitSteps for COMMIT, the versions that follow a decision to commit
 * @param sequenceIds the sequences that the statement creates
 */
public record BatchPlan(
    List<Catalog> catalogs,
    List<RolloutStep> steps,
    List<CatalogDelta> rollback,
    List<RolloutStep> commitSteps,
    List<Integer> sequenceIds) {

  /**
   * A catalog to publish, and the work that follows its rollout.
   *
   * @param needsVersion whether the batch must have published a version by this stage
   */
  record Stage(Catalog catalog, List<Work> works, boolean needsVersion) {
    Stage(Catalog catalog, List<Work> works) {
      this(catalog, works, !works.isEmpty());
    }
  }

  /** Returns the versions that lead from {@code published} back to those of {@code restored}. */
  public static BatchPlan planReversal(Catalog published, StagedCatalog restored) {
    List<Stage> stages =
        listReversal(published, restored.shared()).stream()
            .map(catalog -> new Stage(catalog, List.of()))
            .toList();
    return create(restored, published, stages, List.of(), List.of());
  }

  /** Returns whether the job need not know of the statement. */
  public boolean isEmpty() {
    return steps.isEmpty() && commitSteps.isEmpty() && sequenceIds.isEmpty();
  }

  /**
   * Merges the adjacent {@code stages} that have equal catalogs.
   *
   * @param commitCatalogs the versions that follow the last stage if the block commits
   */
  static BatchPlan create(
      StagedCatalog staged,
      Catalog published,
      List<Stage> stages,
      List<Catalog> commitCatalogs,
      List<Integer> sequenceIds) {
    var catalogs = new ArrayList<Catalog>();
    var steps = new ArrayList<RolloutStep>();
    Catalog previous = published;
    for (Stage stage : stages) {
      for (Catalog catalog :
          listVersions(previous, List.of(stage.catalog), steps.isEmpty() && stage.needsVersion)) {
        catalogs.add(catalog);
        steps.add(
            new RolloutStep(
                CatalogDelta.compute(previous, catalog),
                new ArrayList<>(),
                planRollback(catalog, staged)));
        previous = catalog;
      }
      if (!stage.works.isEmpty()) {
        steps.getLast().works().addAll(stage.works);
      }
    }
    List<RolloutStep> commitSteps =
        commitCatalogs.isEmpty()
            ? List.of()
            : computeDeltas(previous, commitCatalogs).stream()
                .map(delta -> new RolloutStep(delta, List.of(), List.of()))
                .toList();
    return new BatchPlan(
        catalogs, steps, planRollback(published, staged), commitSteps, sequenceIds);
  }

  private static List<CatalogDelta> planRollback(Catalog catalog, StagedCatalog staged) {
    Catalog reserved = StagedCatalog.reserveIds(staged.base(), catalog);
    Catalog target =
        Elements.withContents(
            reserved, staged.view().nextId(), reserved.tables(), reserved.foreignKeys());
    return computeDeltas(catalog, listReversal(catalog, target));
  }

  /**
   * Returns the catalogs that remove from {@code catalog} what {@code target} lacks. Nothing has
   * acted under such an element or read through it, so it disappears in one version. Only a
   * suspended key needs a version of its own: it acts again before its table is writable.
   */
  private static List<Catalog> listReversal(Catalog catalog, Catalog target) {
    NavigableMap<Integer, ForeignKey> targetKeys =
        Elements.mapById(target.foreignKeys(), ForeignKey::id);
    List<ForeignKey> settledKeys =
        catalog.foreignKeys().stream()
            .map(key -> key.previousBehavior() == null ? key : key.withPreviousBehavior(null))
            .toList();
    List<ForeignKey> resumedKeys =
        settledKeys.stream()
            .map(
                key ->
                    key.state() == ForeignKey.State.SUSPENDED
                        ? requireNonNull(targetKeys.get(key.id()))
                        : key)
            .toList();
    return List.of(
        Elements.withContents(catalog, target.nextId(), catalog.tables(), settledKeys),
        Elements.withContents(catalog, target.nextId(), catalog.tables(), resumedKeys),
        target);
  }

  /** Returns at least one delta. */
  private static List<CatalogDelta> computeDeltas(Catalog start, List<Catalog> catalogs) {
    var deltas = new ArrayList<CatalogDelta>();
    Catalog previous = start;
    for (Catalog version : listVersions(start, catalogs, true)) {
      deltas.add(CatalogDelta.compute(previous, version));
      previous = version;
    }
    return deltas;
  }

  /** Omits the catalogs that change nothing, and adds those that a change of action needs (I16). */
  private static List<Catalog> listVersions(
      Catalog start, List<Catalog> catalogs, boolean atLeastOne) {
    var versions = new ArrayList<Catalog>();
    Catalog previous = start;
    for (Catalog catalog : catalogs) {
      if (!CatalogDelta.compute(previous, catalog).isEmpty()) {
        versions.addAll(ActionChanges.expandVersion(previous, catalog));
        previous = catalog;
      }
    }
    return versions.isEmpty() && atLeastOne ? List.of(catalogs.getLast()) : versions;
  }
}
