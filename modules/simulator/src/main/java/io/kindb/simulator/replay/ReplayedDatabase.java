package io.kindb.simulator.replay;

import static io.kindb.runtime.Invariants.checkInvariant;
import static java.util.Objects.requireNonNull;

import io.kindb.catalog.DeleteBehavior;
import io.kindb.catalog.Keys;
import io.kindb.catalog.ReferentialAction;
import io.kindb.catalog.RowPatch;
import io.kindb.catalog.Schema;
import io.kindb.catalog.TableSchema;
import io.kindb.partition.protocol.Write;
import io.kindb.runtime.WorkClass;
import io.kindb.simulator.replay.CommitRecorder.Commit;
import io.kindb.simulator.replay.ReplayedTable.PendingDeleteRow;
import java.nio.ByteBuffer;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Applies commits, each with its whole cascade. Throws if one leaves a new dangling reference, lets
 * a pending-delete row escape, moves a live row below a pending deletion one, or omits an ON UPDATE
 * CASCADE action.
 */
final class ReplayedDatabase {
  /** The commits that inserted and deleted a row, which may be the same one. */
  static final class Lifetime {
    final String tableName;
    final Commit insert;
    @Nullable Commit removal;

    /** Whether the row may remain visible after {@code removal}, until a cascade reaches it. */
    boolean pendingDelete;

    Lifetime(String tableName, Commit insert) {
      this.tableName = tableName;
      this.insert = insert;
    }
  }

  private record ReferenceId(int foreignKeyId, long uid) {}

  /** A rewrite's copy of a row has the same {@code uid}, and may lag behind the row. */
  private record RowId(int tableId, long uid) {}

  /** A reference before a commit. {@code parent} is null if it was dangling. */
  private record EarlierReference(ReplayedRow child, @Nullable ReplayedRow parent) {}

  private static final Logger LOGGER = LoggerFactory.getLogger(ReplayedDatabase.class);

  private final Map<Integer, ReplayedTable> tablesById = new HashMap<>();
  private final Map<Long, List<ReplayedEdge>> edgesByVersion = new HashMap<>();
  private final Map<Long, Lifetime> lifetimesByUid = new LinkedHashMap<>();
  private final Set<Long> committedTags = new HashSet<>();
  private final SortedMap<String, Long> countsByName = new TreeMap<>();

  ReplayedTable getTable(int tableId) {
    return tablesById.computeIfAbsent(tableId, _ -> new ReplayedTable());
  }

  Map<Long, Lifetime> getLifetimesByUid() {
    return lifetimesByUid;
  }

  boolean isTagCommitted(long tag) {
    return committedTags.contains(tag);
  }

  SortedMap<String, Long> getCounts() {
    return countsByName;
  }

  void applyCommit(Commit commit) {
    countEvent("commit");
    new Application(commit).applyCommit();
  }

  private void countEvent(String name) {
    countsByName.merge(name, 1L, Long::sum);
  }

  /** The application of one commit. */
  private final class Application {
    private final Commit commit;
    private final Schema schema;
    private final List<ReplayedEdge> edges;
    private final Map<ReferenceId, EarlierReference> earlierReferences = new HashMap<>();
    private final Set<Long> removedUids = new HashSet<>();
    private final Map<RowId, ReplayedRow> writtenRowsById = new HashMap<>();

    Application(Commit commit) {
      this.commit = commit;
      schema = commit.schema();
      edges =
          edgesByVersion.computeIfAbsent(schema.getVersion(), _ -> ReplayedEdge.listEdges(schema));
    }

    void applyCommit() {
      edges.forEach(this::recordReferences);
      commit.writes().forEach(this::applyWrite);
      writtenRowsById.keySet().forEach(id -> removedUids.remove(id.uid()));
      // An online rewrite also removes the copy of a row that only has a new primary key.
      if (commit.workClass() != WorkClass.BACKFILL) {
        removedUids.forEach(uid -> recordRemoval(uid, false));
      }
      for (Write write : commit.writes()) {
        // The replay finds the descendants of a tree itself, so a wrong one shows as a lost row.
        boolean isTreeRoot = write instanceof Write.DeleteTreeRow delete && delete.isRoot();
        if (write instanceof Write.DeleteTreeRow && !isTreeRoot) {
          countEvent("descendant deleted by the commit of its root");
        }
        if (write instanceof Write.DeleteRow || isTreeRoot) {
          deleteRoot(Keys.getRelationId(write.key()), ByteBuffer.wrap(write.key()));
        }
      }
      // A table that a rewrite is filling has only some of its rows.
      List<ReplayedEdge> checkedEdges =
          edges.stream()
              .filter(edge -> isNamed(edge.getChildTableId()) && isNamed(edge.getParentTableId()))
              .toList();
      checkedEdges.forEach(this::joinRunningCascades);
      checkedEdges.forEach(this::checkReferences);
    }

    private void recordReferences(ReplayedEdge edge) {
      for (ReplayedRow child : getTable(edge.getChildTableId()).listLiveRows()) {
        if (edge.findReference(child) != null) {
          earlierReferences.put(
              new ReferenceId(edge.foreignKey().id(), child.getUid()),
              new EarlierReference(child, findLiveParent(edge, child)));
        }
      }
    }

    private void applyWrite(Write write) {
      TableSchema table = schema.getTable(Keys.getRelationId(write.key()));
      ReplayedTable rows = getTable(table.getId());
      ByteBuffer key = ByteBuffer.wrap(write.key());
      if (write instanceof Write.PatchRow patch) {
        ReplayedRow row = rows.findLiveRow(key);
        PendingDeleteRow pendingDelete =
            rows.findPendingDeleteRow(candidate -> candidate.key().equals(key));
        row = row == null && pendingDelete != null ? pendingDelete.row() : row;
        if (row == null) {
          throw new AssertionError(this + " patches an absent row");
        }
        List<Integer> columnIds =
            patch.patch().assignments().stream().map(RowPatch.Assignment::columnId).toList();
        rows.forgetClearedReferences(row.getUid(), ReplayedRow.findIndexes(table, columnIds));
        putRow(table, row.applyPatch(table, patch.patch()));
      } else if (write instanceof Write.PutRow || write instanceof Write.RemoveRow) {
        ReplayedRow removed = rows.removeRow(key);
        if (removed != null) {
          logChange("removes", table.getId(), removed);
          removedUids.add(removed.getUid());
        }
        if (write instanceof Write.PutRow put) {
          putRow(table, ReplayedRow.decodeRow(table, put.key(), put.payload()));
        }
      }
    }

    private void putRow(TableSchema table, ReplayedRow row) {
      logChange("writes", table.getId(), row);
      ReplayedTable rows = getTable(table.getId());
      committedTags.add(row.getTag());
      lifetimesByUid.putIfAbsent(row.getUid(), new Lifetime(table.getTable().name(), commit));
      PendingDeleteRow pendingDelete = rows.findPendingDeleteRow(row.getUid());
      if (pendingDelete == null) {
        rows.putRow(row);
        writtenRowsById.put(new RowId(table.getId(), row.getUid()), row);
        return;
      }
      checkInvariant(
          pendingDelete.row().key().equals(row.key()),
          "%s gives the pending-delete row %s the new primary key of %s",
          this,
          pendingDelete.row(),
          row);
      countEvent("update of a pending-delete row");
      rows.putPendingDeleteRow(new PendingDeleteRow(row, pendingDelete.edges()));
    }

    private void deleteRoot(int tableId, ByteBuffer key) {
      ReplayedRow root = getTable(tableId).removeRow(key);
      if (root != null) {
        logChange("deletes", tableId, root);
        recordRemoval(root.getUid(), false);
        applyDeleteActions(tableId, root, edges, false);
      }
    }

    private void applyDeleteActions(
        int tableId, ReplayedRow parent, List<ReplayedEdge> cascadeEdges, boolean startedEarlier) {
      for (ReplayedEdge edge : cascadeEdges) {
        ReplayedTable children = getTable(edge.getChildTableId());
        if (edge.getParentTableId() == tableId) {
          for (ReplayedRow candidate : children.listLiveRows()) {
            ReplayedRow child = children.findLiveRow(candidate.key());
            if (child != null && edge.isParent(parent, child)) {
              applyDeleteAction(edge, child, cascadeEdges, startedEarlier);
            }
          }
        }
      }
    }

    private void applyDeleteAction(
        ReplayedEdge edge,
        ReplayedRow child,
        List<ReplayedEdge> cascadeEdges,
        boolean startedEarlier) {
      ReplayedTable children = getTable(edge.getChildTableId());
      if (edge.behavior() == DeleteBehavior.SET_NULL) {
        logChange("nulls " + edge + " of", edge.getChildTableId(), child);
        countEvent("reference nulled");
        children.clearReference(edge, child);
      } else if (edge.behavior() == DeleteBehavior.CASCADE) {
        logChange("cascades to", edge.getChildTableId(), child);
        checkInvariant(
            !startedEarlier || getLifetime(child.getUid()).insert.equals(commit),
            "%s moves the live row %s below a pending-delete row, through %s",
            this,
            child,
            edge);
        countEvent("row deleted by a cascade");
        children.removeRow(child.key());
        children.putPendingDeleteRow(new PendingDeleteRow(child, cascadeEdges));
        recordRemoval(child.getUid(), true);
        applyDeleteActions(edge.getChildTableId(), child, cascadeEdges, startedEarlier);
      }
    }

    /**
     * A new reference to a pending-delete row gets the action that the cascade's catalog version
     * has.
     */
    private void joinRunningCascades(ReplayedEdge edge) {
      ReplayedTable children = getTable(edge.getChildTableId());
      for (ReplayedRow candidate : children.listLiveRows()) {
        ReplayedRow child = children.findLiveRow(candidate.key());
        if (child != null && isNewlyDangling(edge, child)) {
          joinRunningCascade(edge, child);
        }
      }
    }

    private void joinRunningCascade(ReplayedEdge edge, ReplayedRow child) {
      PendingDeleteRow parent =
          getTable(edge.getParentTableId()).findPendingDeleteRow(row -> edge.isParent(row, child));
      if (parent != null) {
        countEvent("new reference to a pending-delete row");
        parent.edges().stream()
            .filter(edge::hasSameEnds)
            .forEach(earlierEdge -> applyDeleteAction(earlierEdge, child, parent.edges(), true));
      }
    }

    private void checkReferences(ReplayedEdge edge) {
      for (ReplayedRow child : getTable(edge.getChildTableId()).listLiveRows()) {
        checkInvariant(
            !isNewlyDangling(edge, child),
            "%s leaves %s without a parent through %s",
            this,
            child,
            edge);
        EarlierReference earlier = findEarlierReference(edge, child);
        if (earlier != null && earlier.parent != null && earlier.child.getTag() == child.getTag()) {
          checkUpdateAction(edge, earlier.parent, child);
        }
      }
    }

    /** No statement has written {@code child}, so it must follow its parent to a new key. */
    private void checkUpdateAction(ReplayedEdge edge, ReplayedRow oldParent, ReplayedRow child) {
      ReplayedRow parent =
          writtenRowsById.get(new RowId(edge.getParentTableId(), oldParent.getUid()));
      if (parent == null
          || edge.foreignKey().onUpdate() != ReferentialAction.CASCADE
          || edge.behavior() == DeleteBehavior.GUARD
          || parent
              .getValues(edge.parentColumns())
              .equals(oldParent.getValues(edge.parentColumns()))
          || sharesColumns(edge)) {
        return;
      }
      countEvent("ON UPDATE CASCADE");
      checkInvariant(
          edge.isParent(parent, child) || edge.findReference(child) == null,
          "%s changes %s to %s, but its child through %s is %s",
          this,
          oldParent,
          parent,
          edge,
          child);
    }

    private boolean sharesColumns(ReplayedEdge edge) {
      return schema.getTable(edge.getChildTableId()).getParentEdges().stream()
          .map(other -> other.getForeignKey())
          .anyMatch(
              other ->
                  other.id() != edge.foreignKey().id()
                      && !Collections.disjoint(
                          other.childColumnIds(), edge.foreignKey().childColumnIds()));
    }

    private boolean isNewlyDangling(ReplayedEdge edge, ReplayedRow child) {
      List<@Nullable Object> reference = edge.findReference(child);
      if (reference == null || findLiveParent(edge, child) != null) {
        return false;
      }
      EarlierReference earlier = findEarlierReference(edge, child);
      return earlier == null
          || earlier.parent != null
          || !reference.equals(edge.findReference(earlier.child));
    }

    private @Nullable EarlierReference findEarlierReference(ReplayedEdge edge, ReplayedRow child) {
      return earlierReferences.get(new ReferenceId(edge.foreignKey().id(), child.getUid()));
    }

    private @Nullable ReplayedRow findLiveParent(ReplayedEdge edge, ReplayedRow child) {
      return getTable(edge.getParentTableId()).findLiveParent(edge, child);
    }

    private boolean isNamed(int tableId) {
      TableSchema table = schema.getTable(tableId);
      return table.equals(schema.findTable(table.getTable().name()));
    }

    private void recordRemoval(long uid, boolean pendingDelete) {
      Lifetime lifetime = getLifetime(uid);
      if (lifetime.removal == null) {
        lifetime.removal = commit;
        lifetime.pendingDelete = pendingDelete;
      }
    }

    private Lifetime getLifetime(long uid) {
      return requireNonNull(lifetimesByUid.get(uid));
    }

    private void logChange(String verb, int tableId, ReplayedRow row) {
      LOGGER.debug(
          "{} {} {}#{} {}", this, verb, schema.getTable(tableId).getTable().name(), tableId, row);
    }

    @Override
    public String toString() {
      return "the commit sent at %d ms under catalog version %d"
          .formatted(commit.sentNanos() / 1_000_000, schema.getVersion());
    }
  }
}
