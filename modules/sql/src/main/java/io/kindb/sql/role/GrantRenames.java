package io.kindb.sql.role;

import io.kindb.catalog.Catalog;
import io.kindb.catalog.Grant;
import io.kindb.catalog.NamespaceKey;
import io.kindb.catalog.Table;
import io.kindb.catalog.View;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;

/**
 * Follows grants from one catalog to another. A {@link Grant} holds a name, which may denote
 * another relation there.
 */
public final class GrantRenames {
  private record RelationName(NamespaceKey namespace, String name) {}

  /** The new name of each relation that has lost its name. It is empty for a dropped one. */
  private final Map<RelationName, Optional<RelationName>> newNamesByName = new HashMap<>();

  public GrantRenames(Catalog source, Catalog target) {
    Map<Integer, RelationName> targetNamesById = mapNames(target);
    mapNames(source)
        .forEach(
            (id, name) -> {
              if (!name.equals(targetNamesById.get(id))) {
                newNamesByName.put(name, Optional.ofNullable(targetNamesById.get(id)));
              }
            });
  }

  public boolean isEmpty() {
    return newNamesByName.isEmpty();
  }

  /** Returns {@code grant} as the target names it, or nothing if that lacks its relation. */
  public Optional<Grant> renameGrant(Grant grant) {
    var name = new RelationName(grant.namespace(), grant.relationName());
    return newNamesByName
        .getOrDefault(name, Optional.of(name))
        .map(renamed -> new Grant(renamed.namespace, renamed.name, grant.kind()));
  }

  /** The keys are the ids that outlast a change of storage. */
  private static Map<Integer, RelationName> mapNames(Catalog catalog) {
    var namesById = new HashMap<Integer, RelationName>();
    catalog.tables().stream()
        .filter(Table::isVisible)
        .forEach(
            table ->
                namesById.put(table.getOid(), new RelationName(table.namespace(), table.name())));
    catalog
        .sequences()
        .forEach(
            sequence ->
                namesById.put(
                    sequence.originalId(),
                    new RelationName(sequence.namespace(), sequence.name())));
    catalog
        .streamObjects(View.class)
        .forEach(view -> namesById.put(view.id(), new RelationName(view.namespace(), view.name())));
    return namesById;
  }
}
