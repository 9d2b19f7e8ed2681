package io.kindb.sql.copy;

import java.util.BitSet;

/**
 * The validated options of a COPY statement. The bit sets hold indexes into its column list.
 *
 * @param nullText the unquoted field that denotes NULL
 */
public record CopyFormat(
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
  /** The treatment of the first line. */
  public enum Header {
    ABSENT,
    PRESENT,
    /** The first line must list the column names. */
    MATCH
  }
}
