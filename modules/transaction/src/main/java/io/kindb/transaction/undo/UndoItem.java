package io.kindb.transaction.undo;

import io.kindb.partition.protocol.DeletePage;

/** The change at {@code index} of a page. */
record UndoItem(PageAddress page, int index, DeletePage.Change change) {
  /** Identifies a page among those of its delete. */
  record PageAddress(int partitionId, long pageId) {}

  UndoItem withChange(DeletePage.Change newChange) {
    return new UndoItem(page, index, newChange);
  }
}
