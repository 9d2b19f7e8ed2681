package io.kindb.pgwire;

import io.kindb.catalog.SqlException;
import io.kindb.catalog.SqlState;
import io.kindb.sql.type.TypeErrors;

/** Interprets a list of format codes: none means text for all values, and one applies to all. */
final class FormatCodes {
  static final short[] ALL_TEXT = {};
  private static final short TEXT = 0;
  private static final short BINARY = 1;

  private FormatCodes() {}

  static boolean isBinary(short[] codes, int valueIndex) {
    return codes.length > 0 && codes[codes.length == 1 ? 0 : valueIndex] == BINARY;
  }

  static void checkCode(short code) {
    if (code != TEXT && code != BINARY) {
      throw TypeErrors.createInvalidParameter("unsupported format code: " + code);
    }
  }

  static void checkCount(short[] codes, int valueCount) {
    if (codes.length > 1 && codes.length != valueCount) {
      throw new SqlException(
          SqlState.PROTOCOL_VIOLATION,
          "bind message has " + codes.length + " format codes for " + valueCount + " values");
    }
  }
}
