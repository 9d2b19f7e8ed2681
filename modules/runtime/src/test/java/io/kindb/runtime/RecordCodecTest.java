package io.kindb.runtime;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.Arrays;
import java.util.List;
import java.util.SortedMap;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

class RecordCodecTest {
  enum Color {
    RED,
    GREEN
  }

  record Scalars(
      boolean flag,
      byte small,
      int count,
      long timestamp,
      double ratio,
      Long boxed,
      String text,
      Color color) {}

  record Containers(
      byte[] bytes,
      int[] ints,
      long[] longs,
      byte @Nullable [] absent,
      @Nullable Integer present,
      List<byte @Nullable []> values,
      SortedMap<String, List<String>> map,
      SortedSet<Integer> ids) {}

  sealed interface Expression {}

  sealed interface Leaf extends Expression {}

  @Tag(0)
  record Constant(long value) implements Leaf {}

  @Tag(1)
  record Missing() implements Leaf {}

  @Tag(7)
  private record Sum(Expression left, @Nullable Sum next, List<Expression> rest)
      implements Expression {}

  sealed interface Ambiguous {}

  @Tag(1)
  record First() implements Ambiguous {}

  @Tag(1)
  record Second() implements Ambiguous {}

  record Numbers(long[] values) {}

  @Test
  void preservesScalars() {
    assertRoundTrip(
        Scalars.class, new Scalars(true, (byte) -3, -1, Long.MIN_VALUE, 0.5, 9L, "é", Color.GREEN));
  }

  @Test
  void preservesContainersAndNulls() {
    var map = new TreeMap<String, List<String>>();
    map.put("x", List.of("a", "b"));
    map.put("y", List.of());
    assertRoundTrip(
        Containers.class,
        new Containers(
            new byte[] {1},
            new int[] {-1, 300},
            new long[] {1L << 40},
            null,
            4,
            Arrays.asList(new byte[] {2}, null),
            map,
            new TreeSet<>(List.of(3, 1))));
  }

  @Test
  void preservesRecursiveSealedTypes() {
    var inner = new Sum(new Missing(), null, List.of());
    assertRoundTrip(Expression.class, new Sum(new Constant(5), inner, List.of(inner)));
  }

  @Test
  void writesTagThenComponents() {
    assertThat(RecordCodec.create(Expression.class).encode(new Constant(300)))
        .containsExactly(0, 0xAC, 2);
  }

  @Test
  void rejectsDuplicateTags() {
    assertThatThrownBy(() -> RecordCodec.create(Ambiguous.class)).hasMessageContaining("tag=1");
  }

  @Test
  void rejectsUnknownTag() {
    assertThatThrownBy(() -> RecordCodec.create(Expression.class).decode(new byte[] {9}))
        .hasMessageContaining("unknown tag=9");
  }

  @Test
  void rejectsCountThatExceedsTheInput() {
    assertThatThrownBy(
            () -> RecordCodec.create(Numbers.class).decode(new byte[] {-1, -1, -1, -1, 7}))
        .isInstanceOf(IndexOutOfBoundsException.class);
  }

  private static <T> void assertRoundTrip(Class<T> type, T value) {
    Codec<T> codec = RecordCodec.create(type);
    T decoded = codec.decode(codec.encode(value));
    assertThat(decoded).usingRecursiveComparison().isEqualTo(value);
  }
}
