package io.kindb.simulator.replay;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The live rows of one table. It also remembers what cascades have deleted and nulled, because the
 * database does that later, and a commit may meanwhile write the earlier state again.
 */
final class ReplayedTable {
  /** A row that a cascade has deleted, with the foreign keys of that cascade's catalog version. */
  record PendingDeleteRow(ReplayedRow row, List<ReplayedEdge> edges) {}

  private record ClearedReference(ReplayedRow row, ReplayedEdge edge) {}

  private final Map<ByteBuffer, ReplayedRow> liveRowsByKey = new LinkedHashMap<>();
  private final LinkedHashMap<Long, PendingDeleteRow> pendingDeleteRowsByUid =
      new LinkedHashMap<>();
  private final Map<Long, List<ClearedReference>> clearedReferencesByUid = new HashMap<>();

  List<ReplayedRow> listLiveRows() {
    return List.copyOf(liveRowsByKey.values());
  }

  @Nullable ReplayedRow findLiveRow(ByteBuffer key) {
    return liveRowsByKey.get(key);
  }

  @Nullable ReplayedRow findLiveParent(ReplayedEdge edge, ReplayedRow child) {
    for (ReplayedRow row : liveRowsByKey.values()) {
      if (edge.isParent(row, child)) {
        return row;
      }
    }
    return null;
  }

  @Nullable PendingDeleteRow findPendingDeleteRow(long uid) {
    return pendingDeleteRowsByUid.get(uid);
  }

  /** Returns the last of the pending-delete rows that satisfy {@code predicate}. */
  @Nullable PendingDeleteRow findPendingDeleteRow(Predicate<ReplayedRow> predicate) {
    return pendingDeleteRowsByUid.sequencedValues().reversed().stream()
        .filter(pendingDelete -> predicate.test(pendingDelete.row))
        .findFirst()
        .orElse(null);
  }

  void putPendingDeleteRow(PendingDeleteRow pendingDelete) {
    pendingDeleteRowsByUid.putLast(pendingDelete.row.getUid(), pendingDelete);
  }

  /** A reference that a cascade has nulled stays NULL, unless the write has set it again. */
  void putRow(ReplayedRow row) {
    ReplayedRow stored = row;
    for (ClearedReference cleared : clearedReferencesByUid.getOrDefault(row.getUid(), List.of())) {
      if (cleared.row.hasSameReference(row, cleared.edge.childColumns())) {
        stored = stored.withNulls(cleared.edge.nulledColumns());
      }
    }
    liveRowsByKey.put(row.key(), stored);
  }

  /**
   * A patch assigns only columns of no foreign key, so the cascades that nulled them have ended.
   */
  void forgetClearedReferences(long uid, List<Integer> patchedIndexes) {
    clearedReferencesByUid
        .getOrDefault(uid, new ArrayList<>())
        .removeIf(cleared -> !Collections.disjoint(cleared.edge.childColumns(), patchedIndexes));
  }

  @Nullable ReplayedRow removeRow(ByteBuffer key) {
    return liveRowsByKey.remove(key);
  }

  void clearReference(ReplayedEdge edge, ReplayedRow row) {
    clearedReferencesByUid
        .computeIfAbsent(row.getUid(), _ -> new ArrayList<>())
        .add(new ClearedReference(row, edge));
    liveRowsByKey.put(row.key(), row.withNulls(edge.nulledColumns()));
  }
}
