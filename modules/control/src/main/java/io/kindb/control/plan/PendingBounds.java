package io.kindb.control.plan;

import io.kindb.catalog.Catalog;
import io.kindb.catalog.Sequence;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/** Makes other sessions respect the narrower sequence bounds of a block that has not committed. */
final class PendingBounds {
  private PendingBounds() {}

  static Catalog addBounds(Catalog shared, Catalog view) {
    Map<Integer, Sequence> viewSequences = Elements.mapById(view.sequences(), Sequence::id);
    List<Sequence> sequences =
        shared.sequences().stream()
            .map(
                sequence ->
                    addBounds(sequence, viewSequences.getOrDefault(sequence.id(), sequence)))
            .toList();
    return new Catalog(
        shared.version(),
        shared.nextId(),
        shared.tables(),
        shared.foreignKeys(),
        sequences,
        shared.objects());
  }

  /** Earlier pending bounds remain, since a rollback to a savepoint may restore them unchecked. */
  private static Sequence addBounds(Sequence shared, Sequence viewed) {
    if (!viewed.isNarrowerThan(shared)) {
      return shared;
    }
    Sequence.Bounds earlier =
        Objects.requireNonNullElse(
            shared.pendingBounds(), new Sequence.Bounds(shared.minimum(), shared.maximum()));
    return shared.withPendingBounds(
        new Sequence.Bounds(
            Math.max(earlier.minimum(), viewed.minimum()),
            Math.min(earlier.maximum(), viewed.maximum())));
  }
}
