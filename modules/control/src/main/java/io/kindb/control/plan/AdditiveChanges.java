package io.kindb.control.plan;

import io.kindb.catalog.Column;
import io.kindb.catalog.RowConversion;
import io.kindb.catalog.Sequence;
import io.kindb.catalog.Table;
import io.kindb.control.SchemaChange;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Recognizes the statements after which another session's write means what it meant before: every
 * table, column and sequence of the base keeps its name, its values, its default and its triggers.
 * Such a write can be ordered after the block, so the block need not have read it.
 */
final class AdditiveChanges {
  private AdditiveChanges() {}

  /** {@code changedTableIds} include every table that {@code change} alters. */
  static boolean isAdditive(
      StagedCatalog staged, SchemaChange change, Set<Integer> changedTableIds) {
    NavigableMap<Integer, Table> targetTables =
        Elements.mapById(change.target().tables(), Table::id);
    NavigableMap<Integer, Sequence> targetSequences =
        Elements.mapById(change.target().sequences(), Sequence::id);
    return staged.view().tables().stream()
            .noneMatch(
                table -> convertsColumn(table, change) && isOrReplacesBaseTable(staged, table.id()))
        && staged.base().tables().stream()
            .filter(table -> changedTableIds.contains(table.id()))
            .allMatch(
                table ->
                    keepsTable(table, targetTables.get(staged.resolveTableId(table.id())), change))
        && staged.base().sequences().stream()
            .allMatch(sequence -> keepsSequence(sequence, targetSequences.get(sequence.id())));
  }

  private static boolean keepsTable(Table base, @Nullable Table target, SchemaChange change) {
    if (target == null
        || !target.hasSameName(base)
        || !target.triggers().equals(base.triggers())
        || change.truncatedTableIds().contains(target.id())) {
      return false;
    }
    return base.columns().stream()
        .allMatch(column -> keepsColumn(column, target.columns().get(column.id())));
  }

  /** This includes a column that the block has added, since USING may read the others. */
  private static boolean convertsColumn(Table table, SchemaChange change) {
    RowConversion conversion = change.conversionsByTableId().get(table.id());
    return conversion != null
        && conversion.assignsAny(table.columns().stream().map(Column::id).toList());
  }

  private static boolean isOrReplacesBaseTable(StagedCatalog staged, int tableId) {
    return tableId < staged.base().nextId() || staged.mapToBaseIds().containsKey(tableId);
  }

  private static boolean keepsColumn(Column base, Column target) {
    return base.state() == target.state()
        && base.name().equals(target.name())
        && base.sequenceId() == target.sequenceId()
        && Objects.equals(base.generation(), target.generation())
        && Objects.equals(base.findEffectiveDefault(), target.findEffectiveDefault());
  }

  private static boolean keepsSequence(Sequence base, @Nullable Sequence target) {
    return target != null && target.name().equals(base.name());
  }
}
