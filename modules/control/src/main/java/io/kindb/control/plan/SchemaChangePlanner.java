package io.kindb.control.plan;

import io.kindb.catalog.Catalog;
import io.kindb.control.SchemaChange;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;

/**
 * Derives the versions of a schema change, such that every two adjacent ones are compatible (I14).
 */
public final class SchemaChangePlanner {
  /** The catalog of one or more adjacent phases. */
  private record Stage(Catalog catalog, List<Work> works, boolean reversible) {}

  private SchemaChangePlanner() {}

  /** Returns the steps from {@code base} to the change's target; none if nothing changes. */
  public static List<RolloutStep> planChange(Catalog base, SchemaChange change) {
    return planChange(base, change, /* rewritesOnline= */ false);
  }

  /**
   * With {@code rewritesOnline}, a table that keeps its primary key is writable during its copy.
   */
  public static List<RolloutStep> planChange(
      Catalog base, SchemaChange change, boolean rewritesOnline) {
    Catalog target = ReverseIndexAllocator.allocateIndexes(base, change.target());
    var replacement = new StorageReplacement(base, target, change, rewritesOnline);
    var returnPath = new ArrayDeque<Catalog>();
    returnPath.push(replacement.computeRolledBackCatalog());
    var steps = new ArrayList<RolloutStep>();
    Catalog previous = base;
    for (Stage stage : computeStages(base, replacement)) {
      List<CatalogDelta> deltas = computeDeltas(previous, List.of(stage.catalog()));
      deltas
          .subList(0, deltas.size() - 1)
          .forEach(delta -> steps.add(new RolloutStep(delta, List.of(), List.of())));
      List<CatalogDelta> rollback =
          stage.reversible() ? computeDeltas(stage.catalog(), returnPath) : List.of();
      steps.add(new RolloutStep(deltas.getLast(), stage.works(), rollback));
      previous = stage.catalog();
      if (!CatalogDelta.compute(returnPath.getFirst(), previous).isEmpty()
          || returnPath.size() == 1) {
        returnPath.push(previous);
      }
    }
    return steps;
  }

  private static List<Stage> computeStages(Catalog base, StorageReplacement replacement) {
    var stages = new ArrayList<Stage>();
    Catalog previous = base;
    for (List<Work> works : replacement.listOnlinePasses()) {
      previous = replacement.computeOnlineCatalog();
      stages.add(new Stage(previous, new ArrayList<>(works), /* reversible= */ true));
    }
    for (Phase phase : Phase.values()) {
      Catalog catalog = replacement.computeCatalog(phase);
      var works = new ArrayList<>(replacement.listWorks(phase));
      if (!CatalogDelta.compute(previous, catalog).isEmpty()
          || (stages.isEmpty() && !works.isEmpty())) {
        stages.add(new Stage(catalog, works, phase.isReversible()));
      } else if (!stages.isEmpty()) {
        stages.getLast().works().addAll(works);
      }
      previous = catalog;
    }
    return stages;
  }

  /** Returns the deltas from {@code start} through each of {@code catalogs}. */
  private static List<CatalogDelta> computeDeltas(Catalog start, Collection<Catalog> catalogs) {
    var deltas = new ArrayList<CatalogDelta>();
    Catalog previous = start;
    for (Catalog catalog : catalogs) {
      for (Catalog version : ActionChanges.expandVersion(previous, catalog)) {
        deltas.add(CatalogDelta.compute(previous, version));
        previous = version;
      }
    }
    return deltas;
  }
}
