package io.kindb.partition.leader;

import io.kindb.catalog.Row;
import io.kindb.catalog.TableSchema;
import io.kindb.partition.protocol.DeletePage;
import io.kindb.partition.protocol.TransactionId;
import io.kindb.partition.state.DeleteLog;
import io.kindb.runtime.ClusterVersion;
import java.util.ArrayList;
import java.util.List;

/** Divides the changes of one delete into the pages of the {@link DeleteLog}. */
public final class DeletePageBuilder {
  /** Keeps a log entry below the size limit of a message. */
  private static final long MAX_RETAINED_BYTES = 96 << 20;

  private static final byte[] OMITTED_VALUE = {};

  private final List<DeletePage.Root> roots = new ArrayList<>(1);
  private final List<DeletePage.Change> changes = new ArrayList<>(4);
  private long rowBytes;

  public void addRoot(TableSchema table, Row row) {
    roots.add(new DeletePage.Root(table.getId(), table.encodePrimaryKeyValues(row)));
  }

  public void addDeletedRow(byte[] key, byte[] storedValue) {
    rowBytes += storedValue.length;
    changes.add(
        new DeletePage.DeletedRow(
            key, rowBytes > MAX_RETAINED_BYTES ? OMITTED_VALUE : storedValue));
  }

  public void addReference(DeletePage.NulledReference reference) {
    changes.add(reference);
  }

  /** See {@link DeletePage} for the parameters. */
  public List<DeleteLog.EncodedPage> encodePages(
      Leadership leadership, TransactionId deleteId, int roleId, long commitPageId) {
    ClusterVersion version = leadership.context.runtime().getClusterVersion();
    var pages = new ArrayList<DeleteLog.EncodedPage>(1);
    for (int index = 0; index < changes.size(); ) {
      var page =
          new DeletePage(
              leadership.nextTimestamp(),
              commitPageId,
              roleId,
              new ArrayList<>(1),
              new ArrayList<>(),
              new ArrayList<>(0));
      int startIndex = index;
      int endIndex = Math.min(changes.size(), index + DeletePage.MAX_CHANGE_COUNT);
      for (int byteCount = 0; index < endIndex && byteCount < DeletePage.MAX_BYTES; index++) {
        byteCount += changes.get(index).computeSizeBytes();
        switch (changes.get(index)) {
          case DeletePage.DeletedRow row -> page.rows().add(row);
          case DeletePage.NulledReference reference -> page.references().add(reference);
        }
      }
      // A root is also a change, so this bounds the size of each page.
      int rootEndIndex = index == changes.size() ? roots.size() : Math.min(index, roots.size());
      page.roots().addAll(roots.subList(Math.min(startIndex, rootEndIndex), rootEndIndex));
      pages.add(DeleteLog.EncodedPage.encodePage(version, deleteId, page));
    }
    return pages;
  }
}
