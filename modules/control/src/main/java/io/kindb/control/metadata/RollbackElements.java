package io.kindb.control.metadata;

import static java.util.Objects.requireNonNull;

import io.kindb.catalog.CatalogObject;
import io.kindb.catalog.ForeignKey;
import io.kindb.catalog.Sequence;
import io.kindb.catalog.Table;
import io.kindb.control.plan.CatalogDelta;
import io.kindb.control.plan.RolloutStep;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.function.ToIntFunction;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;

/**
 * The definitions in the rollback of a block's current step. Each rollback of its next batch
 * repeats most of them, so the command has only their ids. Otherwise the metadata log would grow
 * with the square of the block's statement count.
 *
 * <p>Invariant: a job keeps its current step while it awaits a batch, and applies only the batch
 * with the next number. So a command is expanded with the definitions with which it was compacted.
 */
public final class RollbackElements {
  private final Map<Integer, Object> elementsById = new HashMap<>();

  public RollbackElements(Job job) {
    for (CatalogDelta delta : job.getStep().rollback()) {
      delta.tables().forEach(table -> elementsById.put(table.id(), table));
      delta.foreignKeys().forEach(key -> elementsById.put(key.id(), key));
      delta.sequences().forEach(sequence -> elementsById.put(sequence.id(), sequence));
      delta.objects().forEach(object -> elementsById.put(object.id(), object));
    }
  }

  /** The job must {@linkplain Job#acceptsBatch accept} {@code batch}. */
  public MetadataCommand.StartBatch compactBatch(long jobId, Batch batch) {
    var inheritedIds = new ArrayList<List<Integer>>();
    Batch compacted =
        mapRollbacks(
            batch,
            delta -> {
              var ids = new ArrayList<Integer>();
              inheritedIds.add(ids);
              return new CatalogDelta(
                  delta.nextId(),
                  removeInherited(delta.tables(), Table::id, ids),
                  removeInherited(delta.foreignKeys(), ForeignKey::id, ids),
                  removeInherited(delta.sequences(), Sequence::id, ids),
                  delta.removedIds(),
                  removeInherited(delta.objects(), CatalogObject::id, ids));
            });
    return new MetadataCommand.StartBatch(jobId, compacted, inheritedIds);
  }

  /** Returns the batch from which {@link #compactBatch} has made {@code command}. */
  Batch expandBatch(MetadataCommand.StartBatch command) {
    if (command.inheritedIds().isEmpty()) {
      return command.batch();
    }
    Iterator<List<Integer>> inheritedIds = command.inheritedIds().iterator();
    return mapRollbacks(
        command.batch(),
        delta -> {
          List<Object> inherited = inheritedIds.next().stream().map(this::getElement).toList();
          return new CatalogDelta(
              delta.nextId(),
              addInherited(delta.tables(), inherited, Table.class, Table::id),
              addInherited(delta.foreignKeys(), inherited, ForeignKey.class, ForeignKey::id),
              addInherited(delta.sequences(), inherited, Sequence.class, Sequence::id),
              delta.removedIds(),
              addInherited(delta.objects(), inherited, CatalogObject.class, CatalogObject::id));
        });
  }

  private Object getElement(int id) {
    return requireNonNull(
        elementsById.get(id), () -> "the rollback lacks the element with id=" + id);
  }

  private <T> List<T> removeInherited(
      List<T> elements, ToIntFunction<T> idGetter, List<Integer> inheritedIds) {
    var remaining = new ArrayList<T>();
    for (T element : elements) {
      int id = idGetter.applyAsInt(element);
      if (element.equals(elementsById.get(id))) {
        inheritedIds.add(id);
      } else {
        remaining.add(element);
      }
    }
    return remaining;
  }

  private static <T> List<T> addInherited(
      List<T> elements, List<Object> inherited, Class<T> type, ToIntFunction<T> idGetter) {
    return Stream.concat(
            elements.stream(), inherited.stream().filter(type::isInstance).map(type::cast))
        .sorted(Comparator.comparingInt(idGetter))
        .toList();
  }

  /** Calls {@code mapper} for the batch's own rollback, and then for that of each step. */
  private static Batch mapRollbacks(Batch batch, UnaryOperator<CatalogDelta> mapper) {
    List<CatalogDelta> rollback = batch.rollback().stream().map(mapper).toList();
    List<RolloutStep> steps =
        batch.steps().stream()
            .map(
                step ->
                    new RolloutStep(
                        step.delta(), step.works(), step.rollback().stream().map(mapper).toList()))
            .toList();
    return new Batch(batch.number(), rollback, steps, batch.commitSteps(), batch.sequenceIds());
  }
}
