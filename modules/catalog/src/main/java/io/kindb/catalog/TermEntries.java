package io.kindb.catalog;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The layout of a GIN index's entries. A row has one for each of its terms: its <em>scope</em>, if
 * the index has a scalar part, and then the term. The scope determines their partition, and without
 * one they lie beside the row. So all entries of a row are in one partition.
 *
 * <p>A row with too many terms has only the {@linkplain #createOverflowTerm overflow term}, which
 * every search reads.
 */
public final class TermEntries {
  /** Each other term starts with the index of its part of the key. */
  private static final int OVERFLOW_KEY_INDEX = -1;

  /** Bounds the size of a write and of a cascade step. */
  public static final int MAX_TERM_COUNT = 4096;

  /** A longer term is cut off, so its entries may belong to other values too. */
  private static final int MAX_TERM_BYTES = 64;

  private TermEntries() {}

  public static byte[] createOverflowTerm() {
    return createTerm(OVERFLOW_KEY_INDEX, new byte[0]);
  }

  public static byte[] createTerm(int keyIndex, byte[] content) {
    byte[] term = new byte[Math.min(1 + content.length, MAX_TERM_BYTES)];
    term[0] = (byte) keyIndex;
    System.arraycopy(content, 0, term, 1, term.length - 1);
    return term;
  }

  /** Returns the columns of an entry: the scope, if there is one, and the term. */
  static List<Column> listEntryColumns(IndexExpressions expressions, List<Column> keyColumns) {
    Column term =
        Column.createPlain(IndexExpressions.NO_COLUMN, "term", ColumnType.of(DataType.BYTEA));
    int scopeIndex = expressions.findScopeIndex();
    return scopeIndex < 0 ? List.of(term) : List.of(keyColumns.get(scopeIndex), term);
  }

  /**
   * Returns the prefix of each entry of a row.
   *
   * @param keyValues the scope, if there is one, and the list of the row's distinct terms in
   *     ascending order
   */
  static List<byte[]> encodePrefixes(KeyCodec codec, @Nullable Object[] keyValues) {
    @Nullable Object[] values = keyValues.clone();
    List<?> terms = (List<?>) requireNonNull(keyValues[keyValues.length - 1]);
    var prefixes = new ArrayList<byte[]>(terms.size());
    for (Object term : terms) {
      values[values.length - 1] = term;
      prefixes.add(requireNonNull(codec.encodePrefix(values)));
    }
    return prefixes;
  }

  /**
   * Returns the prefix of the entries of {@code term}. {@code scope} is empty if the index has
   * none.
   */
  public static byte[] encodeSearchPrefix(
      IndexSchema index, @Nullable Object[] scope, TermFilter.Term term) {
    @Nullable Object[] values = Arrays.copyOf(scope, scope.length + 1);
    values[scope.length] = term.bytes();
    byte[] prefix = requireNonNull(index.getKeyCodec().encodePrefix(values));
    // The last byte terminates the term.
    return term.isPrefix() ? Arrays.copyOf(prefix, prefix.length - 1) : prefix;
  }
}
