package io.kindb.catalog;

import static org.assertj.core.api.Assertions.assertThat;

import io.kindb.runtime.ByteReader;
import io.kindb.runtime.ByteWriter;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.UUID;
import net.jqwik.api.Arbitraries;
import net.jqwik.api.Arbitrary;
import net.jqwik.api.Combinators;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.Provide;
import org.junit.jupiter.api.Test;

class ValueCodecTest {
  record ValuePair(DataType type, Object left, Object right) {}

  @Property(seed = "1", tries = 20_000)
  void keysSortLikeValuesWhateverFollows(@ForAll("generatePairs") ValuePair pair) {
    int expectedOrder = Integer.signum(compareValues(pair));
    byte[] left = encodeKey(pair.type, pair.left);
    byte[] right = encodeKey(pair.type, pair.right);
    assertThat(Integer.signum(Arrays.compareUnsigned(left, right))).isEqualTo(expectedOrder);
    if (expectedOrder != 0) {
      assertThat(Arrays.mismatch(left, right))
          .as("neither key is a prefix of the other")
          .isLessThan(Math.min(left.length, right.length));
    }
  }

  @Property(seed = "2", tries = 5000)
  void valuesRoundTripBackToBack(@ForAll("generatePairs") ValuePair pair) {
    var writer = new ByteWriter();
    ValueCodec.writeValue(writer, pair.type, pair.left);
    ValueCodec.writeValue(writer, pair.type, pair.right);
    var reader = new ByteReader(writer.toByteArray());
    for (Object expected : List.of(pair.left, pair.right)) {
      Object actual = ValueCodec.readValue(reader, pair.type);
      assertThat(actual instanceof List<?> elements ? elements.toArray() : actual)
          .isEqualTo(expected instanceof List<?> elements ? elements.toArray() : expected);
    }
    assertThat(reader.getRemaining()).isZero();
  }

  @Test
  void equalValuesHaveEqualKeys() {
    assertThat(encodeKey(DataType.JSONB, "[10.00, 0.050, \"\\\"1.0\"]"))
        .isEqualTo(encodeKey(DataType.TEXT, "[10, 0.05, \"\\\"1.0\"]"));
    assertThat(encodeKey(DataType.SMALLINT, -7L)).isEqualTo(encodeKey(DataType.BIGINT, -7L));
    assertThat(encodeKey(DataType.VARCHAR, "a")).isEqualTo(encodeKey(DataType.TEXT, "a"));
    assertThat(encodeKey(DataType.CHAR, "a  ")).isEqualTo(encodeKey(DataType.CHAR, "a"));
    assertThat(encodeKey(DataType.DOUBLE, -0.0)).isEqualTo(encodeKey(DataType.REAL, 0.0));
    assertThat(encodeKey(DataType.NUMERIC, new BigDecimal("-10.500")))
        .isEqualTo(encodeKey(DataType.NUMERIC, new BigDecimal("-10.5")));
  }

  @Provide
  Arbitrary<ValuePair> generatePairs() {
    return Arbitraries.of(DataType.class)
        .flatMap(
            type ->
                generateValues(type)
                    .tuple2()
                    .map(values -> new ValuePair(type, values.get1(), values.get2())));
  }

  /** Small alphabets make common prefixes and equal values likely. */
  static Arbitrary<?> generateValues(DataType type) {
    return switch (type) {
      case BOOLEAN -> Arbitraries.of(true, false);
      case SMALLINT, INTEGER, BIGINT, DATE, TIME, TIMESTAMP, TIMESTAMPTZ, ENUM, OID ->
          Arbitraries.longs();
      case INTERVAL ->
          Combinators.combine(Arbitraries.integers(), Arbitraries.integers(), Arbitraries.longs())
              .as(Interval::new);
      case NUMERIC ->
          Combinators.combine(
                  Arbitraries.of("", "-"),
                  Arbitraries.strings().withChars("019").ofMinLength(1).ofMaxLength(6),
                  Arbitraries.integers().between(0, 6))
              .as((sign, digits, scale) -> new BigDecimal(new BigInteger(sign + digits), scale));
      case REAL, DOUBLE -> Arbitraries.doubles().withStandardSpecialValues().withSpecialValue(-0.0);
      case TEXT, VARCHAR, CHAR, JSONB, JSON, TSQUERY ->
          Arbitraries.of("a", " ", "\1", "é", "Ａ", "😀")
              .list()
              .ofMaxSize(4)
              .map(parts -> String.join("", parts));
      case BYTEA, INET, TSVECTOR ->
          Arbitraries.bytes().between((byte) -1, (byte) 2).array(byte[].class).ofMaxSize(4);
      case UUID ->
          Arbitraries.longs().tuple2().map(halves -> new UUID(halves.get1(), halves.get2()));
      default -> generateValues(type.getElementType()).injectNull(0.2).list().ofMaxSize(3);
    };
  }

  private static int compareValues(ValuePair pair) {
    return switch (pair.left) {
      case Boolean left -> left.compareTo((Boolean) pair.right);
      case Long left -> left.compareTo((Long) pair.right);
      case Interval left ->
          left.computeSpanMicros().compareTo(((Interval) pair.right).computeSpanMicros());
      case BigDecimal left -> left.compareTo((BigDecimal) pair.right);
      case Double left ->
          left.doubleValue() == (Double) pair.right ? 0 : left.compareTo((Double) pair.right);
      case byte[] left -> Arrays.compareUnsigned(left, (byte[]) pair.right);
      case List<?> left ->
          Arrays.compare(
              left.toArray(),
              ((List<?>) pair.right).toArray(),
              Comparator.nullsLast(
                  (first, second) ->
                      compareValues(new ValuePair(pair.type.getElementType(), first, second))));
      default ->
          Arrays.compare(getCodePoints(pair.type, pair.left), getCodePoints(pair.type, pair.right));
    };
  }

  private static int[] getCodePoints(DataType type, Object value) {
    return (type == DataType.CHAR ? value.toString().stripTrailing() : value.toString())
        .codePoints()
        .toArray();
  }

  private static byte[] encodeKey(DataType type, Object value) {
    var writer = new ByteWriter();
    ValueCodec.writeKey(writer, type, value);
    return writer.toByteArray();
  }
}
