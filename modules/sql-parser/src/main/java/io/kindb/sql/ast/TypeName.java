package io.kindb.sql.ast;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A type as a statement names it.
 *
 * @param name PostgreSQL's {@code pg_type.typname} for the types that have SQL keywords ({@code
 *     int2, int4, int8, bool, numeric, float4, float8, varchar, bpchar, timestamp, timestamptz,
 *     time, timetz, interval}), otherwise the identifier without {@code pg_catalog.} or {@code
 *     public.}, such as {@code text}, {@code regclass}, {@code serial}, or {@code char} for the
 *     quoted "char"
 * @param qualifiedName the name as it is written, if it has another schema than pg_catalog
 * @param modifiers the numbers in parentheses; CHARACTER without a length has the modifier 1
 */
public record TypeName(
    String name, @Nullable QualifiedName qualifiedName, List<Integer> modifiers, boolean array) {
  public TypeName(String name, List<Integer> modifiers, boolean array) {
    this(name, null, modifiers, array);
  }

  /** Unlike {@link #equals}, this ignores whether {@code public} is written. */
  public boolean namesSameType(TypeName other) {
    return name.equals(other.name) && modifiers.equals(other.modifiers) && array == other.array;
  }

  public static TypeName of(String name) {
    return new TypeName(name, List.of(), false);
  }
}
