package io.kindb.sql.execution;

import io.kindb.catalog.Routine.Access;
import io.kindb.catalog.Schema;
import io.kindb.catalog.TableSchema;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What a call of a function may do, also through the functions, views and triggers that it reaches.
 * A function that is declared STABLE can call a volatile one, so its own declaration proves
 * nothing.
 *
 * @param volatileAccess the access at and below volatile functions, whose statements have snapshots
 *     of their own
 * @param usesSessionState whether it may change a setting, also by a SET clause, or use a sequence
 * @param tableIds the tables that it may read or write, or null for all
 * @param directTableIds those that its statements name, or that their deletes can change
 */
public record RoutineEffects(
    Access access,
    Access volatileAccess,
    boolean usesSessionState,
    @Nullable Set<Integer> tableIds,
    Set<Integer> directTableIds) {
  public static final RoutineEffects NONE =
      new RoutineEffects(Access.NONE, Access.NONE, false, Set.of(), Set.of());
  public static final RoutineEffects ANY =
      new RoutineEffects(Access.EFFECTS, Access.EFFECTS, true, null, Set.of());

  public RoutineEffects combine(RoutineEffects other) {
    return new RoutineEffects(
        access.combine(other.access),
        volatileAccess.combine(other.volatileAccess),
        usesSessionState || other.usesSessionState,
        tableIds == null || other.tableIds == null
            ? null
            : Stream.concat(tableIds.stream(), other.tableIds.stream()).collect(Collectors.toSet()),
        Stream.concat(directTableIds.stream(), other.directTableIds.stream())
            .collect(Collectors.toSet()));
  }

  /** Returns false if a call depends only on its arguments and on its caller's snapshot. */
  public boolean dependsOnOrder() {
    return access == Access.EFFECTS || volatileAccess != Access.NONE || usesSessionState;
  }

  public Set<Integer> listTableIds(Schema schema) {
    return tableIds != null
        ? tableIds
        : schema.getTables().stream().map(TableSchema::getId).collect(Collectors.toSet());
  }
}
