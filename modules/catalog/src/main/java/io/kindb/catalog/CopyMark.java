package io.kindb.catalog;

import io.kindb.runtime.Since;
import io.kindb.runtime.Tag;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * The <i>epochs</i> of the tables. A transaction block raises a table's epoch if its result depends
 * on having read every earlier write. It has not read the buffered writes of open transactions, so
 * those cannot commit in a later epoch. An epoch is the catalog version on which its block began.
 *
 * @param baseVersion unused: the epoch that all tables shared in format version 3
 * @param lockEpochs the epochs of the last committed LOCK TABLE of each table. Row locks end with
 *     such an epoch
 * @param exclusiveTableIds the tables under the LOCK TABLE of an unfinished block, which take no
 *     new references
 * @param committingIds the elements that the publication of a block adds, changes or removes, while
 *     that block's rows may be visible
 */
@Tag(5)
@Since(3)
public record CopyMark(
    long baseVersion,
    @Since(4) List<TableEpoch> tableEpochs,
    @Since(4) List<TableEpoch> lockEpochs,
    @Since(4) List<Integer> exclusiveTableIds,
    @Since(6) List<Integer> committingIds)
    implements CatalogObject {
  /** Reserved, and below every other id. */
  private static final int ID = 1;

  /** The epoch of one table. */
  public record TableEpoch(int tableId, long epoch) {}

  public static CopyMark getMark(Catalog catalog) {
    return catalog
        .streamObjects(CopyMark.class)
        .findAny()
        .orElse(new CopyMark(0, List.of(), List.of(), List.of(), List.of()));
  }

  public long getEpoch(int tableId) {
    return findEpoch(tableEpochs, tableId);
  }

  public long getLockEpoch(int tableId) {
    return findEpoch(lockEpochs, tableId);
  }

  private static long findEpoch(List<TableEpoch> epochs, int tableId) {
    return epochs.stream()
        .filter(entry -> entry.tableId == tableId)
        .mapToLong(TableEpoch::epoch)
        .findAny()
        .orElse(0);
  }

  /**
   * Returns the mark after a block that began on {@code base}, without the tables that were dropped
   * before.
   */
  public static CopyMark raiseEpochs(
      Catalog base, Set<Integer> tableIds, List<Integer> exclusiveTableIds) {
    CopyMark previous = getMark(base);
    return new CopyMark(
        previous.baseVersion,
        raiseEpochs(previous.tableEpochs, base, tableIds),
        raiseEpochs(previous.lockEpochs, base, exclusiveTableIds),
        List.of(),
        List.of());
  }

  private static List<TableEpoch> raiseEpochs(
      List<TableEpoch> epochs, Catalog base, Collection<Integer> tableIds) {
    var epochsByTableId = new HashMap<Integer, TableEpoch>();
    epochs.forEach(entry -> epochsByTableId.put(entry.tableId, entry));
    tableIds.forEach(id -> epochsByTableId.put(id, new TableEpoch(id, base.version())));
    return base.tables().stream()
        .flatMap(table -> Stream.ofNullable(epochsByTableId.get(table.id())))
        .toList();
  }

  public CopyMark addExclusiveTables(List<Integer> tableIds) {
    return new CopyMark(
        baseVersion,
        tableEpochs,
        lockEpochs,
        Stream.concat(exclusiveTableIds.stream(), tableIds.stream()).distinct().toList(),
        committingIds);
  }

  public CopyMark withCommittingIds(Collection<Integer> elementIds) {
    return new CopyMark(
        baseVersion, tableEpochs, lockEpochs, exclusiveTableIds, List.copyOf(elementIds));
  }

  /** Returns whether {@code catalog} lacks the changes of a block whose rows may be visible. */
  public static boolean precedesPublication(Catalog catalog) {
    return catalog.transitional() && !getMark(catalog).committingIds.isEmpty();
  }

  /** Returns the part of this mark that concerns {@code tableIds}. */
  public CopyMark selectTables(Set<Integer> tableIds) {
    Predicate<TableEpoch> isSelected = entry -> tableIds.contains(entry.tableId);
    return new CopyMark(
        baseVersion,
        tableEpochs.stream().filter(isSelected).toList(),
        lockEpochs.stream().filter(isSelected).toList(),
        exclusiveTableIds.stream().filter(tableIds::contains).toList(),
        List.of());
  }

  /** Returns {@code catalog} with this mark instead of its earlier one. */
  public Catalog applyTo(Catalog catalog) {
    return catalog.withObjects(
        Stream.concat(Stream.of(this), catalog.objects().stream().filter(other -> other.id() != ID))
            .toList());
  }

  @Override
  public int id() {
    return ID;
  }

  @Override
  public String name() {
    return "";
  }
}
