package io.kindb.sql.copy;

import io.kindb.catalog.SqlException;
import io.kindb.sql.text.ClientEncoding;
import java.util.BitSet;
import org.jspecify.annotations.Nullable;

/**
 * The validated options of a COPY statement. The bit sets hold indexes into its column list.
 *
 * @param encoding null for that of the client
 * @param nullText the unquoted field that denotes NULL
 */
public record CopyFormat(
    @Nullable ClientEncoding encoding,
    boolean binary,
    boolean csv,
    byte delimiter,
    String nullText,
    Header header,
    byte quote,
    byte escape,
    BitSet forceQuote,
    BitSet forceNotNull,
    BitSet forceNull) {
  /** Returns the encoding of the data, for a client with {@code clientEncoding}. */
  public ClientEncoding resolveEncoding(ClientEncoding clientEncoding) {
    if (binary && !clientEncoding.isUtf8()) {
      throw SqlException.createUnsupported(
          "a binary COPY in the client encoding " + clientEncoding);
    }
    return encoding == null || binary ? clientEncoding : encoding;
  }

  /** The treatment of the first line. */
  public enum Header {
    ABSENT,
    PRESENT,
    /** The first line must list the column names. */
    MATCH
  }
}
