package io.kindb.sql.execution;

import io.kindb.sql.type.SqlType;
import io.kindb.sql.type.ValueOrder;
import java.util.AbstractList;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.RandomAccess;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The distinct values of a subquery, as a list that can also be searched by hash. */
final class ValueSet extends AbstractList<@Nullable Object> implements RandomAccess {
  private final SqlType type;
  private final List<@Nullable Object> values = new ArrayList<>();
  private final Set<@Nullable Object> keys = new HashSet<>();

  ValueSet(SqlType type) {
    this.type = type;
  }

  /** Returns false if the set has an equal value. */
  boolean addValue(@Nullable Object value) {
    return keys.add(createKey(value)) && values.add(value);
  }

  boolean containsValue(@Nullable Object value) {
    return keys.contains(createKey(value));
  }

  @Override
  public @Nullable Object get(int index) {
    return values.get(index);
  }

  @Override
  public int size() {
    return values.size();
  }

  private @Nullable Object createKey(@Nullable Object value) {
    return value == null ? null : ValueOrder.createHashKey(type, value);
  }
}
