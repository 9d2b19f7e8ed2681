package io.kindb.catalog;

import io.kindb.runtime.Since;
import io.kindb.runtime.Tag;
import java.util.List;

/**
 * A stored query.
 *
 * @param definition SQL text without a star, in which every relation has its schema and every
 *     column its FROM item
 */
@Tag(20)
@Since(5)
public record View(
    int id,
    NamespaceKey namespace,
    String name,
    List<Attribute> attributes,
    String definition,
    List<Dependency> dependencies)
    implements CatalogObject {
  /** A result column. Its name may differ from that in the definition. */
  public record Attribute(String name, int typeOid, int typeModifier) {}

  public View withName(String newName) {
    return new View(id, namespace, newName, attributes, definition, dependencies);
  }

  public View withAttributes(List<Attribute> newAttributes) {
    return new View(id, namespace, name, List.copyOf(newAttributes), definition, dependencies);
  }

  public View withDefinition(String newDefinition, List<Dependency> newDependencies) {
    return new View(id, namespace, name, attributes, newDefinition, newDependencies);
  }
}
