package io.kindb.partition.leader;

import static java.util.Objects.requireNonNull;

import io.kindb.catalog.Row;
import io.kindb.catalog.TableSchema;
import io.kindb.partition.protocol.DeleteIntent;
import io.kindb.partition.protocol.DeletePage;
import io.kindb.partition.protocol.TransactionId;
import io.kindb.partition.state.DeleteLog;
import io.kindb.partition.state.Effect;
import io.kindb.runtime.ClusterVersion;
import io.kindb.runtime.HybridClock;
import io.kindb.runtime.Promise;
import io.kindb.runtime.Unit;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Divides the changes of one delete into the pages of the {@link DeleteLog}. */
public final class DeletePageBuilder {
  /** Keeps a log entry below the size limit of a message. */
  private static final long MAX_RETAINED_BYTES = 96 << 20;

  private static final long MAX_CLOCK_OFFSET_MICROS = 500_000;

  private static final byte[] OMITTED_VALUE = {};

  private final List<DeletePage.Root> roots = new ArrayList<>(1);
  private final List<DeletePage.Change> changes = new ArrayList<>(4);
  private long rowBytes;

  public void addRoot(TableSchema table, Row row) {
    addRoot(new DeletePage.Root(table.getId(), table.encodePrimaryKeyValues(row)));
  }

  public void addRoot(DeletePage.Root root) {
    roots.add(root);
  }

  public void addDeletedRow(byte[] key, byte[] storedValue) {
    changes.add(retainRow(key, storedValue));
  }

  /** Adds a deleted row that an undo can only report. */
  public void addDiscardedRow(byte[] key) {
    changes.add(new DeletePage.DeletedRow(key, OMITTED_VALUE));
  }

  /** {@code earlierValue} is stored at the earlier key of {@code write}, if it has one. */
  public void addWrittenRow(DeleteIntent.OwnWrite write, byte @Nullable [] earlierValue) {
    changes.add(
        new DeletePage.WrittenRow(
            write.key(),
            write.creationStamp(),
            earlierValue == null
                ? null
                : retainRow(requireNonNull(write.earlierKey()), earlierValue)));
  }

  public void addReference(DeletePage.NulledReference reference) {
    changes.add(reference);
  }

  /** See {@link DeletePage} for the parameters. */
  public List<DeleteLog.EncodedPage> encodePages(
      Leadership leadership, TransactionId deleteId, int roleId, long commitPageId) {
    ClusterVersion version = leadership.context.runtime().getClusterVersion();
    long wallClockMicros = roots.isEmpty() ? 0 : findTime(leadership, deleteId);
    var pages = new ArrayList<DeleteLog.EncodedPage>(1);
    for (int index = 0; index < changes.size(); ) {
      var page =
          new DeletePage(
              leadership.nextTimestamp(),
              commitPageId,
              roleId,
              new ArrayList<>(1),
              new ArrayList<>(),
              new ArrayList<>(0),
              new ArrayList<>(0),
              wallClockMicros);
      int startIndex = index;
      int endIndex = Math.min(changes.size(), index + DeletePage.MAX_CHANGE_COUNT);
      for (int byteCount = 0; index < endIndex && byteCount < DeletePage.MAX_BYTES; index++) {
        byteCount += changes.get(index).computeSizeBytes();
        switch (changes.get(index)) {
          case DeletePage.DeletedRow row -> page.rows().add(row);
          case DeletePage.NulledReference reference -> page.references().add(reference);
          case DeletePage.WrittenRow row -> page.writtenRows().add(row);
        }
      }
      // A root is also a change, so this bounds the size of each page.
      int rootEndIndex = index == changes.size() ? roots.size() : Math.min(index, roots.size());
      page.roots().addAll(roots.subList(Math.min(startIndex, rootEndIndex), rootEndIndex));
      pages.add(DeleteLog.EncodedPage.encodePage(version, deleteId, page));
    }
    return pages;
  }

  /**
   * Stores the pages, which are void without {@link #createCommitPage}. Completes when they are
   * applied.
   */
  public Promise<Unit> stagePages(
      Leadership leadership, TransactionId deleteId, int roleId, long commitPageId) {
    for (DeleteLog.EncodedPage page : encodePages(leadership, deleteId, roleId, commitPageId)) {
      leadership.propose(new Effect.StageDeletePage(page), () -> {});
    }
    return leadership.awaitProposals();
  }

  /** Returns the empty page that validates those which were staged with {@code commitPageId}. */
  public static DeleteLog.EncodedPage createCommitPage(
      Leadership leadership, TransactionId deleteId, long commitPageId) {
    return DeleteLog.EncodedPage.encodePage(
        leadership.context.runtime().getClusterVersion(),
        deleteId,
        new DeletePage(commitPageId, 0, 0, List.of(), List.of(), List.of(), List.of(), 0));
  }

  /** Returns {@link DeletePage#wallClockMicros}. */
  private static long findTime(Leadership leadership, TransactionId deleteId) {
    long micros = leadership.context.runtime().getWallClockMicros();
    return (deleteId.timestamp() >> HybridClock.LOGICAL_BITS) - micros > MAX_CLOCK_OFFSET_MICROS
        ? micros
        : 0;
  }

  private DeletePage.DeletedRow retainRow(byte[] key, byte[] storedValue) {
    rowBytes += storedValue.length;
    return new DeletePage.DeletedRow(
        key, rowBytes > MAX_RETAINED_BYTES ? OMITTED_VALUE : storedValue);
  }
}
