package io.kindb.sql.ast;

import java.util.List;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The rows around the current one that a window function reads. {@code T} is the type of an
 * offset's expression.
 */
public record WindowFrame<T>(Mode mode, Bound<T> start, Bound<T> end) {
  /** What an offset counts, and what the current row stands for: itself or its peers. */
  public enum Mode {
    ROWS,
    RANGE,
    GROUPS
  }

  /** The kinds of bounds, from the first row to the last. */
  public enum Kind {
    UNBOUNDED_PRECEDING,
    PRECEDING,
    CURRENT_ROW,
    FOLLOWING,
    UNBOUNDED_FOLLOWING
  }

  /** One end of a frame. Only PRECEDING and FOLLOWING have an {@code offset}. */
  public record Bound<T>(Kind kind, @Nullable T offset) {
    private <R> Bound<R> mapOffset(Function<T, R> mapper) {
      return new Bound<>(kind, offset == null ? null : mapper.apply(offset));
    }
  }

  /** Returns the frame from the start of the partition to the current row's last peer. */
  public static <T> WindowFrame<T> createDefault() {
    return new WindowFrame<>(
        Mode.RANGE,
        new Bound<>(Kind.UNBOUNDED_PRECEDING, null),
        new Bound<>(Kind.CURRENT_ROW, null));
  }

  public <R> WindowFrame<R> mapOffsets(Function<T, R> mapper) {
    return new WindowFrame<>(mode, start.mapOffset(mapper), end.mapOffset(mapper));
  }

  public List<T> listOffsets() {
    return Stream.concat(Stream.ofNullable(start.offset), Stream.ofNullable(end.offset)).toList();
  }
}
