package io.kindb.catalog;

import io.kindb.runtime.Since;
import io.kindb.runtime.Tag;
import java.util.List;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * An enum type. Rows and keys store the position of a label, which never changes, so adding or
 * renaming a label rewrites nothing.
 *
 * @param id the type's OID. The next id is that of its array type.
 * @param labels ordered by position
 */
@Tag(2)
@Since(3)
public record EnumType(
    int id,
    int databaseId,
    String name,
    List<Label> labels,
    @Since(7) @Nullable String userSchemaName)
    implements CatalogObject, UserType {
  /**
   * One value of the type.
   *
   * @param pending whether statements can read the value but not yet name it. A label is pending
   *     for one catalog version, so that no node reads a position that it cannot format (I14).
   */
  public record Label(int id, String text, long position, boolean pending) {}

  public EnumType withName(String newName) {
    return new EnumType(id, databaseId, newName, labels, userSchemaName);
  }

  public EnumType withLabels(List<Label> newLabels) {
    return new EnumType(id, databaseId, name, List.copyOf(newLabels), userSchemaName);
  }

  public int getArrayTypeId() {
    return id + 1;
  }

  /** Returns this type with the labels that only {@code later} has, as pending ones. */
  public EnumType addPendingLabels(EnumType later) {
    var labelsByPosition = new TreeMap<Long, Label>();
    later.labels.forEach(
        label ->
            labelsByPosition.put(
                label.position, new Label(label.id, label.text, label.position, true)));
    labels.forEach(label -> labelsByPosition.put(label.position, label));
    return withLabels(List.copyOf(labelsByPosition.values()));
  }
}
