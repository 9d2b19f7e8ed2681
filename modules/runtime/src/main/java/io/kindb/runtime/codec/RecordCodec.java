package io.kindb.runtime.codec;

import io.kindb.runtime.Bytes;
import io.kindb.runtime.Codec;
import io.kindb.runtime.Since;
import io.kindb.runtime.Tag;

/**
 * Derives a {@link Codec} from the declaration of a record, an enum or a sealed interface.
 *
 * <p>Components are written in declaration order, without names, so their order is part of the
 * format. A released type changes only by additions that are marked with {@link Since}. The
 * supported component types are:
 *
 * <ul>
 *   <li>{@code boolean}, {@code byte}, {@code double}, and {@code int} and {@code long} as unsigned
 *       variable-width numbers, all also boxed;
 *   <li>{@code String}, {@code byte[]}, {@code int[]} and {@code long[]};
 *   <li>{@code List}, {@code SortedSet} and {@code SortedMap}, which are decoded as modifiable
 *       collections in natural order, or in {@link Bytes#ORDER} for {@code byte[]} keys;
 *   <li>records (recursive ones too), and enums and sealed interfaces whose constants and
 *       alternatives have a {@link Tag}. A sealed interface's type arguments are ignored;
 *   <li>any other class that has a static {@code CODEC} field;
 *   <li>any of these marked {@code @Nullable}, which adds a presence byte.
 * </ul>
 *
 * <p>Malformed input raises a {@link RuntimeException}, and never allocates more elements than the
 * input has bytes.
 */
public final class RecordCodec {
  private RecordCodec() {}

  /** Returns the codec of {@code type}. It is derived once for each type. */
  @SuppressWarnings("unchecked")
  public static <T> Codec<T> create(Class<T> type) {
    return (Codec<T>) CodecDerivation.getCodec(type);
  }
}
