package io.kindb.pgwire;

import io.kindb.catalog.HeapSizes;
import io.kindb.catalog.MemoryRefusals;
import io.kindb.runtime.ConnectionAccount;
import io.kindb.runtime.MemoryAccount;
import io.kindb.runtime.MemoryUse;
import io.kindb.sql.type.SqlType;

/**
 * The memory of parameters that no portal holds yet. A value can far exceed its encoding, so an
 * estimate is reserved before it is decoded.
 */
final class ParameterMemory {
  /** The copies of a text that exist while it is decoded, with two bytes for each character. */
  private static final long DECODING_EXPANSION = 4;

  private static final long BYTES_PER_ELEMENT = 24;

  private final MemoryAccount account;
  private long decodedBytes;

  ParameterMemory(ConnectionAccount connection) {
    account = connection.openAccount(MemoryUse.PORTALS);
  }

  long getRemainingBytes() {
    return account.getLimitBytes() - decodedBytes;
  }

  /** Reserves the memory for decoding {@code encoded}, or throws. */
  void reserveForDecoding(SqlType type, byte[] encoded, boolean isBinary) {
    long byteCount = DECODING_EXPANSION * encoded.length;
    if (type.equals(SqlType.JSONB) || (type.isArray() && !isBinary)) {
      for (byte character : encoded) {
        byteCount += character == ',' ? BYTES_PER_ELEMENT : 0;
      }
    }
    MemoryRefusals.resizeOrRefuse(account, decodedBytes + byteCount);
  }

  /** Replaces the estimate with the size of {@code value}, or throws. Returns {@code value}. */
  Object countValue(Object value) {
    decodedBytes += HeapSizes.estimateValueBytes(value);
    MemoryRefusals.resizeOrRefuse(account, decodedBytes);
    return value;
  }

  void releaseMemory() {
    decodedBytes = 0;
    account.forceResize(0);
  }
}
