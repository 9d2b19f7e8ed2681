package io.kindb.control.plan;

import io.kindb.catalog.ForeignKey;
import java.util.List;

/** What twin foreign keys have in common. Of several public twins, the oldest acts on deletes. */
record EdgeIdentity(
    int childTableId,
    List<Integer> childColumnIds,
    int parentTableId,
    List<Integer> parentColumnIds) {
  static EdgeIdentity of(ForeignKey key) {
    return new EdgeIdentity(
        key.childTableId(), key.childColumnIds(), key.parentTableId(), key.parentColumnIds());
  }
}
