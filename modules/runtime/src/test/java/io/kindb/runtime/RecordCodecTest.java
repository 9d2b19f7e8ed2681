package io.kindb.runtime;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.kindb.runtime.codec.RecordCodec;
import java.util.Arrays;
import java.util.List;
import java.util.SortedMap;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

class RecordCodecTest {
  private static final int NEXT_VERSION = ClusterVersion.OLDEST + 1;

  enum Color {
    @Tag(4)
    RED,
    @Tag(0)
    GREEN,
    @Tag(1)
    @Since(NEXT_VERSION)
    BLUE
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

  enum Untagged {
    ONLY
  }

  record Released(long id) {}

  record Extended(
      long id,
      @Since(NEXT_VERSION) double weight,
      @Since(NEXT_VERSION) @Nullable Released parent,
      @Since(NEXT_VERSION) Color color,
      @Since(NEXT_VERSION) SortedSet<Integer> ids) {}

  record ReleasedList(List<Released> items) {}

  record ExtendedList(List<Extended> items) {}

  record WithoutDefault(@Since(NEXT_VERSION) Released parent) {}

  @Tag(8)
  @Since(NEXT_VERSION)
  record Variable() implements Leaf {}

  @Test
  void writesTagsOfEnumConstants() {
    assertThat(RecordCodec.create(Color.class).encode(Color.RED)).containsExactly(4);
    assertThatThrownBy(() -> RecordCodec.create(Color.class).decode(new byte[] {2}))
        .hasMessageContaining("unknown tag=2");
    assertThatThrownBy(() -> RecordCodec.create(Untagged.class)).hasMessageContaining("no @Tag");
  }

  @Test
  void rejectsTrailingBytes() {
    assertThatThrownBy(() -> RecordCodec.create(Released.class).decode(new byte[] {5, 6}))
        .hasMessageContaining("1 bytes follow");
  }

  @Test
  void omitsAddedComponentsInOlderVersions() {
    var released = new ReleasedList(List.of(new Released(5), new Released(6)));
    var extended =
        new ExtendedList(
            List.of(
                new Extended(5, 0, null, Color.GREEN, new TreeSet<>()),
                new Extended(6, 0, null, Color.GREEN, new TreeSet<>())));
    var version = new ClusterVersion(NEXT_VERSION);
    byte[] bytes = version.encode(RecordCodec.create(ReleasedList.class), released);
    Codec<ExtendedList> codec = RecordCodec.create(ExtendedList.class);
    assertThat(version.decode(codec, bytes, "a list")).isEqualTo(extended);
    assertThat(version.encode(codec, extended)).isEqualTo(bytes);
  }

  @Test
  void readerAdoptsNewerVersionOrReportsIt() {
    var value = new Extended(5, 0.5, new Released(4), Color.BLUE, new TreeSet<>(List.of(1)));
    Codec<Extended> codec = RecordCodec.create(Extended.class);
    byte[] bytes = ClusterVersion.createFixed(NEXT_VERSION).encode(codec, value);
    var upgraded = new ClusterVersion(NEXT_VERSION);
    assertThat(upgraded.decode(codec, bytes, "a row")).isEqualTo(value);
    assertThat(upgraded.getActive()).isEqualTo(NEXT_VERSION);
    assertThatThrownBy(
            () -> new ClusterVersion(ClusterVersion.OLDEST).decode(codec, bytes, "a row"))
        .isInstanceOf(UnknownFormatException.class)
        .hasMessageContaining("a row has format version " + NEXT_VERSION);
  }

  @Test
  void refusesToWriteAdditionsInOlderVersions() {
    var version = new ClusterVersion(NEXT_VERSION);
    var value = new Extended(5, 0.5, null, Color.GREEN, new TreeSet<>());
    assertThatThrownBy(() -> version.encode(RecordCodec.create(Extended.class), value))
        .hasMessageContaining("Extended.weight needs formatVersion=" + NEXT_VERSION);
    assertThatThrownBy(() -> version.encode(RecordCodec.create(Color.class), Color.BLUE))
        .hasMessageContaining("BLUE needs formatVersion=" + NEXT_VERSION);
    assertThatThrownBy(() -> version.encode(RecordCodec.create(Expression.class), new Variable()))
        .hasMessageContaining("Variable needs formatVersion=" + NEXT_VERSION);
  }

  @Test
  void rejectsAddedComponentWithoutDefault() {
    assertThatThrownBy(() -> RecordCodec.create(WithoutDefault.class))
        .hasMessageContaining("must be @Nullable");
  }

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
