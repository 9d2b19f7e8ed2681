package io.kindb.control.plan;

import io.kindb.catalog.Catalog;
import io.kindb.catalog.SqlException;
import io.kindb.catalog.View;
import io.kindb.control.BlockRequiredException;
import io.kindb.control.SchemaChange;
import java.util.Collection;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.stream.Stream;

/**
 * A schema change whose work runs in the background, as the other statements must regard it.
 *
 * @param reservedIds the tables and foreign keys that only this change may alter
 * @param outcomes the deltas from the current catalog to the change's success and to its rollback
 */
public record PendingChange(long jobId, List<Integer> reservedIds, List<CatalogDelta> outcomes) {
  /** {@code catalog} has the first of {@code steps}, and the others follow. */
  public static PendingChange create(long jobId, Catalog catalog, List<RolloutStep> steps) {
    List<CatalogDelta> deltas = steps.stream().map(RolloutStep::delta).toList();
    List<CatalogDelta> rollback = steps.getFirst().rollback();
    var reservedIds = new TreeSet<Integer>();
    Stream.concat(deltas.stream(), rollback.stream())
        .forEach(delta -> reservedIds.addAll(delta.collectAffectedIds(catalog)));
    steps.stream()
        .flatMap(step -> step.works().stream())
        .forEach(work -> reservedIds.addAll(work.listElementIds(catalog)));
    return new PendingChange(
        jobId,
        List.copyOf(reservedIds),
        List.of(combineDeltas(catalog, deltas), combineDeltas(catalog, rollback)));
  }

  public boolean reservesAny(Collection<Integer> elementIds) {
    return !Collections.disjoint(reservedIds, elementIds);
  }

  /** Returns whether one of {@code steps}, or of their rollbacks, alters a reserved element. */
  public boolean conflictsWithSteps(List<RolloutStep> steps) {
    return steps.stream()
        .flatMap(step -> Stream.concat(Stream.of(step.delta()), step.rollback().stream()))
        .anyMatch(delta -> reservesAny(delta.collectElementIds()));
  }

  /**
   * Returns whether the statement of {@code binder} concerns a reserved element, or means something
   * else after one of the outcomes than under {@code catalog}. The comparison covers every
   * dependency that the binder knows, such as a name that this change takes or a type that it uses.
   */
  public boolean conflictsWithStatement(Catalog catalog, Function<Catalog, SchemaChange> binder) {
    var bindings = new HashSet<Binding>();
    // The intermediate catalog is last, so the binder does not get to its incomplete elements.
    return Stream.concat(
            outcomes.stream()
                .map(
                    delta ->
                        delta
                            .reserveIds(catalog.nextId())
                            .applyTo(catalog)
                            .withVersion(catalog.version())),
            Stream.of(catalog))
        .map(base -> Binding.create(base, binder))
        .anyMatch(
            binding ->
                reservesAny(binding.affectedIds) || (bindings.add(binding) && bindings.size() > 1));
  }

  private static CatalogDelta combineDeltas(Catalog source, List<CatalogDelta> deltas) {
    Catalog target = source;
    for (CatalogDelta delta : deltas) {
      target = delta.applyTo(target);
    }
    return CatalogDelta.compute(source, target);
  }

  /**
   * The effect of a statement. Catalog objects other than views count by id only, since a password
   * has a random salt.
   *
   * @param results the new definitions, or the error message
   */
  private record Binding(Set<Integer> affectedIds, List<?> results) {
    static Binding create(Catalog base, Function<Catalog, SchemaChange> binder) {
      SchemaChange change;
      try {
        change = binder.apply(base);
      } catch (SqlException | BlockRequiredException failure) {
        return new Binding(Set.of(), List.of(failure.toString()));
      }
      CatalogDelta delta = CatalogDelta.compute(base, change.target());
      Set<Integer> affectedIds = delta.collectAffectedIds(base);
      affectedIds.addAll(change.truncatedTableIds());
      affectedIds.addAll(change.conversionsByTableId().keySet());
      affectedIds.addAll(change.lockedTableIds());
      affectedIds.addAll(change.namedTableIds());
      return new Binding(
          affectedIds,
          List.of(
              delta.tables(),
              delta.foreignKeys(),
              delta.sequences(),
              delta.objects().stream().filter(View.class::isInstance).toList()));
    }
  }
}
