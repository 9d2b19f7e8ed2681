package io.kindb.sql.routine;

import io.kindb.catalog.Schema;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedSet;

/**
 * The plans of {@link EmbeddedStatement}s. It is emptied when it exceeds its capacity.
 *
 * <p>Invariant: its plans retain at most {@link #MAX_SCHEMA_COUNT} catalogs.
 */
final class PlanCache {
  /** The newest catalog, and a staged one or that of a statement which began earlier. */
  private static final int MAX_SCHEMA_COUNT = 2;

  private static final long CAPACITY_BYTES = 8 << 20;

  /** A trigger function has other variables for each of its tables. */
  private static final int MAX_VARIANT_COUNT = 32;

  private final Map<EmbeddedStatement, List<EmbeddedStatement.Variant>> variantsByStatement =
      new LinkedHashMap<>(0);
  private final SequencedSet<Schema> schemas = new LinkedHashSet<>(0);
  private long usedBytes;

  List<EmbeddedStatement.Variant> listVariants(EmbeddedStatement statement) {
    return variantsByStatement.getOrDefault(statement, List.of());
  }

  void addVariant(EmbeddedStatement statement, EmbeddedStatement.Variant variant, long sizeBytes) {
    if (usedBytes + sizeBytes > CAPACITY_BYTES) {
      clear();
    }
    usedBytes += sizeBytes;
    Schema schema = variant.plan().schema();
    if (schema != null) {
      schemas.addLast(schema);
    }
    if (schemas.size() > MAX_SCHEMA_COUNT) {
      Schema evicted = schemas.removeFirst();
      variantsByStatement
          .values()
          .forEach(variants -> variants.removeIf(other -> evicted.equals(other.plan().schema())));
    }
    List<EmbeddedStatement.Variant> variants =
        variantsByStatement.computeIfAbsent(statement, _ -> new ArrayList<>(1));
    if (variants.size() == MAX_VARIANT_COUNT) {
      variants.removeLast();
    }
    // It precedes the plan with outdated statistics that it may replace.
    variants.addFirst(variant);
  }

  void clear() {
    variantsByStatement.clear();
    schemas.clear();
    usedBytes = 0;
  }
}
