package io.kindb.partition.leader.commit;

import static java.util.Objects.requireNonNull;

import io.kindb.catalog.Keys;
import io.kindb.catalog.Row;
import io.kindb.catalog.RowCodec;
import io.kindb.catalog.Schema;
import io.kindb.catalog.TableSchema;
import io.kindb.partition.leader.DeletePageBuilder;
import io.kindb.partition.leader.Leadership;
import io.kindb.partition.leader.PendingMutation;
import io.kindb.partition.leader.admission.SmallDeleteCheck;
import io.kindb.partition.leader.cascade.CascadeContext;
import io.kindb.partition.leader.cascade.CascadeWrites;
import io.kindb.partition.leader.cascade.DeleteBudget;
import io.kindb.partition.leader.cascade.RowDeleter;
import io.kindb.partition.leader.commit.Evaluation.Refused;
import io.kindb.partition.protocol.AbortReason;
import io.kindb.partition.protocol.CascadeAddress;
import io.kindb.partition.protocol.DeleteIntent;
import io.kindb.partition.protocol.DeletePage;
import io.kindb.partition.protocol.ParticipantLists;
import io.kindb.partition.protocol.PartitionRequest;
import io.kindb.partition.protocol.Tombstone;
import io.kindb.partition.protocol.Write;
import io.kindb.partition.state.KeyMap;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Adds the deletes of one prepare to its mutation, if their roots have memory. */
record DeleteEvaluator(
    Leadership leadership,
    CascadeContext cascades,
    PartitionRequest.Prepare request,
    SmallDeleteCheck.Result cascadeSize,
    Schema schema,
    PendingMutation pending) {
  /**
   * Deletes that take several turns. As in a prepared transaction, they run no local steps, and the
   * locks of their rows keep the child ranges empty that they have found so.
   */
  final class SlicedDeletes {
    private final CascadeWrites writes = new CascadeWrites(leadership, pending);
    private final RowDeleter deleter;
    private int deletedCount;

    SlicedDeletes() {
      boolean addsEntries = selectRangeAccess() == RowDeleter.RangeAccess.NONE;
      deleter =
          createDeleter(
              addsEntries ? RowDeleter.RangeAccess.NONE : RowDeleter.RangeAccess.READ, writes);
    }

    /** Returns null once all rows are deleted, and otherwise how this turn ends. */
    @Nullable Evaluation deleteNextRows(EvaluationProgress progress) {
      int startIndex = deletedCount;
      deletedCount = progress.takeItems(startIndex, progress.deletedKeys.size());
      if (startIndex == progress.deletedKeys.size()) {
        return null;
      }
      Evaluation refusal =
          deleteRows(progress.deletedKeys.subList(startIndex, deletedCount), deleter, writes);
      return refusal != null ? refusal : Evaluation.awaitNextTurn(leadership.context.loop());
    }

    /** Must follow the other writes of the mutation. */
    Evaluation finish() {
      return finishDeletes(writes);
    }
  }

  Evaluation addDeletes(List<byte[]> deletedKeys) {
    RowDeleter.RangeAccess rangeAccess = selectRangeAccess();
    var writes = new CascadeWrites(leadership, pending);
    try {
      return deleteRows(deletedKeys, rangeAccess, writes);
    } catch (RuntimeException exception) {
      if (rangeAccess != RowDeleter.RangeAccess.LOCAL_STEPS) {
        throw exception;
      }
      // The driver repeats the local steps, and reports the one that fails.
      leadership.context.loop().reportDefect("a local cascade step", exception);
      writes.discardWrites();
      return deleteRows(
          deletedKeys, RowDeleter.RangeAccess.READ, new CascadeWrites(leadership, pending));
    }
  }

  /** Retains the rows and references that the transaction's own writes delete. */
  void retainMarkedRows(DeleteIntent intent) {
    var pages = new DeletePageBuilder();
    if (!pending.hasStagedRows) {
      for (byte[] key : intent.rootKeys()) {
        pages.addRoot(getTable(key), decodeRow(key, getOldValue(key)));
        pages.addDeletedRow(key, getOldValue(key));
      }
      intent.descendantKeys().forEach(key -> pages.addDeletedRow(key, getOldValue(key)));
    }
    intent.insertedRoots().forEach(pages::addRoot);
    intent.discardedKeys().forEach(pages::addDiscardedRow);
    intent.references().forEach(pages::addReference);
    for (DeleteIntent.OwnWrite write : intent.ownWrites()) {
      byte[] earlierKey = write.earlierKey();
      pages.addWrittenRow(write, earlierKey == null ? null : getOldValue(earlierKey));
    }
    if (!intent.nulledKeys().isEmpty()) {
      Set<byte[]> nulledKeys = KeyMap.createLookupSet();
      nulledKeys.addAll(intent.nulledKeys());
      for (Write write : request.writes()) {
        if (write instanceof Write.PutRow(byte[] key, byte[] payload) && nulledKeys.contains(key)) {
          pages.addReference(
              DeletePage.NulledReference.compareRows(
                  getTable(key),
                  decodeRow(key, getOldValue(key)),
                  decodeRow(key, RowCodec.createStoredValue(0, payload))));
        }
      }
    }
    pending.addDeletePages(
        pages, Objects.requireNonNullElse(intent.cascadeId(), request.id()), intent.roleId());
  }

  private TableSchema getTable(byte[] key) {
    return schema.getTable(Keys.getRelationId(key));
  }

  private byte[] getOldValue(byte[] key) {
    return getOldValue(pending, key);
  }

  static byte[] getOldValue(PendingMutation pending, byte[] key) {
    return requireNonNull(pending.readRow(key), "a deleted row lacks a RowLive condition");
  }

  private Row decodeRow(byte[] key, byte[] storedValue) {
    return getTable(key).getRowCodec().decodeRow(key, storedValue);
  }

  private Evaluation deleteRows(
      List<byte[]> deletedKeys, RowDeleter.RangeAccess rangeAccess, CascadeWrites writes) {
    Evaluation refusal = deleteRows(deletedKeys, createDeleter(rangeAccess, writes), writes);
    return refusal != null ? refusal : finishDeletes(writes);
  }

  private RowDeleter createDeleter(RowDeleter.RangeAccess rangeAccess, CascadeWrites writes) {
    var cascade = CascadeAddress.forCommit(request.id(), request.participantIds());
    return new RowDeleter(leadership, cascades, schema.getVersion(), cascade, rangeAccess, writes);
  }

  /** Returns null unless the evaluation ends. */
  private @Nullable Evaluation deleteRows(
      List<byte[]> deletedKeys, RowDeleter deleter, CascadeWrites writes) {
    for (byte[] key : deletedKeys) {
      deleter.deleteRow(getTable(key), decodeRow(key, getOldValue(key)), RowDeleter.NO_CREATOR, 0);
      AbortReason refusal = reserveDerivedBytes(writes.getDerivedBytes());
      if (refusal != null) {
        writes.discardWrites();
        return pending.hasMisses() ? new Evaluation.NeedsDiskRead() : new Refused(refusal);
      }
    }
    return null;
  }

  private Evaluation finishDeletes(CascadeWrites writes) {
    if (pending.hasMisses()) {
      return new Evaluation.NeedsDiskRead();
    }
    Evaluation evaluation =
        pending.getMutation().startsCascade() ? admitRoots() : new Evaluation.Accepted();
    if (evaluation instanceof Evaluation.Accepted) {
      DeleteIntent intent = request.deleteIntent();
      writes.finishMutation(
          request.id(), intent == null ? DeletePage.UNKNOWN_ROLE_ID : intent.roleId());
    }
    return evaluation;
  }

  private Evaluation admitRoots() {
    if (cascadeSize == SmallDeleteCheck.Result.NEEDS_PERMIT) {
      return new Refused(AbortReason.CASCADE_PERMIT_REQUIRED);
    }
    List<Tombstone> tombstones = pending.getMutation().tombstones();
    int rootCount =
        tombstones.size() * ParticipantLists.getParticipantCount(request.participantIds());
    if (!cascades
        .tombstoneBudget()
        .admitsRoots(rootCount, cascadeSize == SmallDeleteCheck.Result.STALLED)) {
      return new Refused(AbortReason.CASCADE_BACKLOG);
    }
    if (request.hasCascadePermit()) {
      tombstones.replaceAll(
          tombstone -> tombstone.depth() == 0 ? tombstone.withPermitAge(request.age()) : tombstone);
    }
    return new Evaluation.Accepted();
  }

  private @Nullable AbortReason reserveDerivedBytes(long byteCount) {
    int participantCount = ParticipantLists.getParticipantCount(request.participantIds());
    if (byteCount * participantCount < DeleteBudget.MIN_COUNTED_BYTES) {
      return null;
    }
    pending.usesDeleteBudget = true;
    return cascades
        .deleteBudget()
        .resizeShare(leadership.getPartitionId(), request.id(), byteCount);
  }

  private RowDeleter.RangeAccess selectRangeAccess() {
    for (Write write : request.writes()) {
      if (write instanceof Write.PutEntry) {
        return RowDeleter.RangeAccess.NONE;
      }
    }
    return request.participantIds().length == 1
        ? RowDeleter.RangeAccess.LOCAL_STEPS
        : RowDeleter.RangeAccess.READ;
  }
}
