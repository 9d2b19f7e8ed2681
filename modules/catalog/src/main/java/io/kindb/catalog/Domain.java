package io.kindb.catalog;

import io.kindb.runtime.Since;
import io.kindb.runtime.Tag;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A domain. Its values have {@code baseType}.
 *
 * @param defaultExpression SQL text, or null
 */
@Tag(21)
@Since(5)
public record Domain(
    int id,
    int databaseId,
    String name,
    ColumnType baseType,
    boolean notNull,
    @Nullable String defaultExpression,
    List<Check> checks,
    @Since(7) @Nullable String userSchemaName)
    implements CatalogObject, UserType {
  /** The name by which a check reads the value. */
  public static final String VALUE_NAME = "value";

  /**
   * A CHECK constraint.
   *
   * @param expression SQL text
   * @param notValid whether stored values may violate it
   */
  public record Check(int id, String name, String expression, @Since(6) boolean notValid) {}

  public boolean hasConstraints() {
    return notNull || !checks.isEmpty();
  }

  /** Returns the domain without the checks that its stored values may violate. */
  public Domain selectValidatedChecks() {
    return withChecks(checks.stream().filter(check -> !check.notValid));
  }

  public Domain withName(String newName) {
    return new Domain(
        id, databaseId, newName, baseType, notNull, defaultExpression, checks, userSchemaName);
  }

  public Domain withNotNull(boolean isNotNull) {
    return new Domain(
        id, databaseId, name, baseType, isNotNull, defaultExpression, checks, userSchemaName);
  }

  public Domain withDefault(@Nullable String expression) {
    return new Domain(id, databaseId, name, baseType, notNull, expression, checks, userSchemaName);
  }

  /** As in PostgreSQL, the checks are tested in the order of their names. */
  public Domain withChecks(Stream<Check> newChecks) {
    return new Domain(
        id,
        databaseId,
        name,
        baseType,
        notNull,
        defaultExpression,
        newChecks.sorted(Comparator.comparing(Check::name)).toList(),
        userSchemaName);
  }
}
