package io.kindb.transaction.undo;

import io.kindb.catalog.SqlException;
import io.kindb.catalog.SqlState;
import io.kindb.partition.protocol.TransactionId;
import java.util.HexFormat;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** The text form of the id of a delete, which is that of its transaction. */
public final class DeleteIds {
  private static final Pattern FORMAT = Pattern.compile("([0-7][0-9a-f]{15})-([0-9a-f]{1,7})");

  private DeleteIds() {}

  public static String formatId(TransactionId id) {
    return HexFormat.of().toHexDigits(id.timestamp()) + "-" + Integer.toHexString(id.origin());
  }

  /** Throws SQLSTATE 22P02 unless {@code text} is a result of {@link #formatId}. */
  public static TransactionId parseId(String text) {
    Matcher matcher = FORMAT.matcher(text);
    if (!matcher.matches()) {
      throw new SqlException(
              SqlState.INVALID_TEXT_REPRESENTATION, "invalid delete id: \"%s\"".formatted(text))
          .withField(SqlException.Field.HINT, "Use a value of kindb.deletes.delete_id.");
    }
    return new TransactionId(
        Long.parseLong(matcher.group(1), 16), Integer.parseInt(matcher.group(2), 16));
  }
}
