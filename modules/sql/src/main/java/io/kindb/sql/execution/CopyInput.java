package io.kindb.sql.execution;

import io.kindb.runtime.Promise;
import io.kindb.sql.copy.CopyFormat;

/** The client's data for COPY FROM STDIN. */
public interface CopyInput {
  void beginCopyIn(int columnCount, CopyFormat format);

  /** Yields the next chunk, or an empty array after the last. */
  Promise<byte[]> readCopyData();
}
