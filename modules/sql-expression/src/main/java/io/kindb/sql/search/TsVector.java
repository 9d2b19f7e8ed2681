package io.kindb.sql.search;

import io.kindb.catalog.SqlException;
import io.kindb.catalog.SqlState;
import io.kindb.runtime.ByteWriter;
import io.kindb.runtime.Bytes;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.Arrays;
import java.util.Locale;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.IntConsumer;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;

/**
 * A {@code tsvector}: lexemes in the order of their bytes, each with its ascending positions. Its
 * encoded form is PostgreSQL's binary format. Immutable.
 *
 * <p>An <em>occurrence</em> is a position in the low 14 bits, below a weight from 0 for D to 3 for
 * A.
 */
public final class TsVector {
  static final int MAX_POSITION = (1 << 14) - 1;
  static final int MAX_LEXEME_BYTES = 2046;
  static final int MAX_OCCURRENCE_COUNT = 256;
  static final String WEIGHT_LETTERS = "DCBA";
  private static final int WEIGHT_SHIFT = 14;
  private static final int MAX_CONTENT_BYTES = (1 << 20) - 1;

  private final byte[] bytes;
  private final int[] lexemeStarts;
  private final int[] lexemeEnds;

  /** {@code bytes} must be a result of {@link Builder#encode}. */
  public TsVector(byte[] bytes) {
    this.bytes = bytes;
    lexemeStarts = new int[Bytes.getInt(bytes, 0)];
    lexemeEnds = new int[lexemeStarts.length];
    int offset = Integer.BYTES;
    for (int index = 0; index < lexemeStarts.length; index++) {
      lexemeStarts[index] = offset;
      while (bytes[offset] != 0) {
        offset++;
      }
      lexemeEnds[index] = offset;
      offset += 1 + Short.BYTES * (1 + readShort(offset + 1));
    }
  }

  static int getPosition(int occurrence) {
    return occurrence & MAX_POSITION;
  }

  static int getWeight(int occurrence) {
    return occurrence >> WEIGHT_SHIFT;
  }

  static int createOccurrence(int position, int weight) {
    return weight << WEIGHT_SHIFT | Math.min(position, MAX_POSITION);
  }

  public int getLexemeCount() {
    return lexemeStarts.length;
  }

  public byte[] getLexeme(int index) {
    return Arrays.copyOfRange(bytes, lexemeStarts[index], lexemeEnds[index]);
  }

  /** Returns none for a stripped lexeme. */
  int[] getOccurrences(int index) {
    int[] occurrences = new int[readShort(lexemeEnds[index] + 1)];
    Arrays.setAll(
        occurrences, number -> readShort(lexemeEnds[index] + 1 + Short.BYTES * (number + 1)));
    return occurrences;
  }

  /** Returns the indexes of the lexemes that {@code operand} names, whatever their weights. */
  int[] findLexemes(TsQuery.Operand operand) {
    byte[] lexeme = operand.encodeLexeme();
    int first = 0;
    for (int limit = lexemeStarts.length; first < limit; ) {
      int middle = (first + limit) >>> 1;
      if (Arrays.compareUnsigned(
              bytes, lexemeStarts[middle], lexemeEnds[middle], lexeme, 0, lexeme.length)
          < 0) {
        first = middle + 1;
      } else {
        limit = middle;
      }
    }
    int end = first;
    while (end < lexemeStarts.length
        && Arrays.equals(
            bytes,
            lexemeStarts[end],
            operand.isPrefix()
                ? Math.min(lexemeEnds[end], lexemeStarts[end] + lexeme.length)
                : lexemeEnds[end],
            lexeme,
            0,
            lexeme.length)) {
      end++;
    }
    return IntStream.range(first, end).toArray();
  }

  /** Returns the encoded vector in which all occurrences have the weight {@code letter}. */
  public byte[] setWeight(String letter) {
    int weight = letter.isEmpty() ? -1 : WEIGHT_LETTERS.indexOf(letter.toUpperCase(Locale.ROOT));
    if (weight < 0) {
      throw new SqlException(SqlState.INVALID_PARAMETER_VALUE, "unrecognized weight: " + letter);
    }
    return addTo(new Builder(), occurrence -> createOccurrence(getPosition(occurrence), weight))
        .encode();
  }

  public byte[] stripPositions() {
    var builder = new Builder();
    IntStream.range(0, getLexemeCount()).forEach(index -> builder.addLexeme(getLexeme(index)));
    return builder.encode();
  }

  /** Returns the encoded vector in which the positions of {@code next} follow those of this one. */
  public byte[] concatenate(TsVector next) {
    int lastPosition =
        IntStream.range(0, getLexemeCount())
            .flatMap(index -> IntStream.of(getOccurrences(index)))
            .map(TsVector::getPosition)
            .max()
            .orElse(0);
    return next.addTo(
            addTo(new Builder(), IntUnaryOperator.identity()),
            occurrence ->
                createOccurrence(lastPosition + getPosition(occurrence), getWeight(occurrence)))
        .encode();
  }

  private Builder addTo(Builder builder, IntUnaryOperator mapping) {
    for (int index = 0; index < getLexemeCount(); index++) {
      IntList occurrences = builder.addLexeme(getLexeme(index));
      IntStream.of(getOccurrences(index)).map(mapping).forEach(occurrences::add);
    }
    return builder;
  }

  private int readShort(int offset) {
    return (bytes[offset] & 0xFF) << Byte.SIZE | (bytes[offset + 1] & 0xFF);
  }

  /** Collects lexemes and occurrences in any order. */
  public static final class Builder {
    private final SortedMap<byte[], IntList> occurrencesByLexeme = new TreeMap<>(Bytes.ORDER);
    private long lexemeBytes;

    /** Returns the lexeme's list of occurrences, to which the caller adds. */
    public IntList addLexeme(byte[] lexeme) {
      return occurrencesByLexeme.computeIfAbsent(
          lexeme,
          _ -> {
            checkLexemeLength(lexeme.length);
            lexemeBytes += lexeme.length;
            checkSize(lexemeBytes);
            return new IntArrayList(2);
          });
    }

    public byte[] encode() {
      var writer = new ByteWriter();
      writer.writeInt(occurrencesByLexeme.size());
      occurrencesByLexeme.forEach(
          (lexeme, occurrences) -> {
            writer.writeRaw(lexeme);
            writer.writeByte(0);
            IntList distinct = normalizeOccurrences(occurrences);
            writer.writeShort(distinct.size());
            distinct.forEach((IntConsumer) writer::writeShort);
          });
      checkSize(writer.getSize() - Integer.BYTES - occurrencesByLexeme.size());
      return writer.toByteArray();
    }

    /** Each position keeps its highest weight. */
    private static IntList normalizeOccurrences(IntList occurrences) {
      occurrences.sort(
          (left, right) ->
              getPosition(left) != getPosition(right)
                  ? getPosition(left) - getPosition(right)
                  : right - left);
      var distinct = new IntArrayList(occurrences.size());
      for (int index = 0;
          index < occurrences.size() && distinct.size() < MAX_OCCURRENCE_COUNT;
          index++) {
        if (index == 0
            || getPosition(occurrences.getInt(index))
                != getPosition(occurrences.getInt(index - 1))) {
          distinct.add(occurrences.getInt(index));
        }
      }
      return distinct;
    }

    private static void checkSize(long byteCount) {
      if (byteCount > MAX_CONTENT_BYTES) {
        throw new SqlException(
            SqlState.PROGRAM_LIMIT_EXCEEDED,
            "string is too long for tsvector (%d bytes, max %d bytes)"
                .formatted(byteCount, MAX_CONTENT_BYTES));
      }
    }
  }

  static void checkLexemeLength(int byteCount) {
    if (byteCount > MAX_LEXEME_BYTES) {
      throw new SqlException(
          SqlState.PROGRAM_LIMIT_EXCEEDED,
          "word is too long (%d bytes, max %d bytes)".formatted(byteCount, MAX_LEXEME_BYTES));
    }
  }
}
