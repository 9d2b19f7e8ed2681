package io.kindb.pgwire;

import io.kindb.catalog.SqlException;
import io.kindb.sql.session.ResultColumn;
import io.kindb.sql.text.ClientEncoding;
import io.kindb.sql.type.SqlType;
import io.kindb.sql.type.TypeCategory;
import java.util.List;

/** The binary format of a type that holds text has that text in the client's encoding. */
final class BinaryText {
  private BinaryText() {}

  /** Refuses a result that cannot be sent, before its statement has an effect. */
  static void checkColumns(List<ResultColumn> columns, short[] formats, ClientEncoding encoding) {
    for (int index = 0; !encoding.isUtf8() && index < columns.size(); index++) {
      if (FormatCodes.isBinary(formats, index)) {
        needsConversion(columns.get(index).type(), encoding);
      }
    }
  }

  /**
   * Returns whether the whole binary form of a value is text that must be converted.
   *
   * @throws SqlException 0A000 if only parts of it are
   */
  static boolean needsConversion(SqlType type, ClientEncoding encoding) {
    if (encoding.isUtf8()) {
      return false;
    }
    SqlType scalar = type.getScalarType();
    boolean isText =
        scalar.getCategory() == TypeCategory.STRING
            || scalar.getCategory() == TypeCategory.ENUM
            || scalar == SqlType.JSON
            || scalar == SqlType.JSONB;
    if ((isText && type.isArray())
        || scalar.isRow()
        || scalar == SqlType.TSVECTOR
        || scalar == SqlType.TSQUERY) {
      throw SqlException.createUnsupported(
          "the binary format of %s in the client encoding %s"
              .formatted(type.getSqlName(), encoding));
    }
    return isText;
  }
}
