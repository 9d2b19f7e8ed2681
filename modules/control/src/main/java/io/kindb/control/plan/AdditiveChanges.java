package io.kindb.control.plan;

import static java.util.Objects.requireNonNull;

import io.kindb.catalog.Catalog;
import io.kindb.catalog.CatalogObject;
import io.kindb.catalog.CheckConstraint;
import io.kindb.catalog.Column;
import io.kindb.catalog.CopyMark;
import io.kindb.catalog.DatabaseEntry;
import io.kindb.catalog.DatabaseLock;
import io.kindb.catalog.Domain;
import io.kindb.catalog.ElementState;
import io.kindb.catalog.EnumType;
import io.kindb.catalog.ForeignKey;
import io.kindb.catalog.Index;
import io.kindb.catalog.NamespaceEntry;
import io.kindb.catalog.NamespaceKey;
import io.kindb.catalog.Publication;
import io.kindb.catalog.Role;
import io.kindb.catalog.Routine;
import io.kindb.catalog.RowConversion;
import io.kindb.catalog.Sequence;
import io.kindb.catalog.Table;
import io.kindb.catalog.View;
import io.kindb.control.SchemaChange;
import java.util.List;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The allowlist of the changes that other sessions may ignore, applied to one statement of a block.
 *
 * <p>A table is <i>extended</i> if it gains columns, indexes and constraints, which other sessions
 * maintain too. Any other difference <i>redefines</i> it, including one in a component that this
 * class does not name.
 */
final class AdditiveChanges {
  private record RelationName(NamespaceKey namespace, String name) {
    RelationName removeSchema() {
      return new RelationName(new NamespaceKey(namespace.databaseId(), ""), name);
    }
  }

  private final StagedCatalog staged;
  private final SchemaChange change;
  private final NavigableMap<Integer, Table> targetTables;
  private final List<Routine> newRoutines;

  AdditiveChanges(StagedCatalog staged, SchemaChange change) {
    this.staged = staged;
    this.change = change;
    targetTables = Elements.mapById(change.target().tables(), Table::id);
    newRoutines =
        change
            .target()
            .streamObjects(Routine.class)
            .filter(routine -> routine.id() >= staged.base().nextId())
            .toList();
  }

  /** Returns the existing tables that the statement redefines, by their ids in the view. */
  Set<Integer> listRedefinedTableIds() {
    Set<Integer> tableIds = listChildrenOfChangedKeys();
    for (Table table : listExistingTables()) {
      if (!isExtension(table, targetTables.get(table.id()))) {
        tableIds.add(table.id());
      }
    }
    return tableIds;
  }

  /**
   * Returns whether a write that succeeds without the statement has the same result with it. Such a
   * write can be ordered after the block, so the block need not have read it.
   */
  boolean isAdditive() {
    NavigableMap<Integer, Sequence> sequences =
        Elements.mapById(change.target().sequences(), Sequence::id);
    NavigableMap<Integer, CatalogObject> objects =
        Elements.mapById(change.target().objects(), CatalogObject::id);
    return listChildrenOfChangedKeys().isEmpty()
        && listExistingTables().stream().allMatch(this::keepsTable)
        && staged.base().sequences().stream()
            .allMatch(sequence -> keepsSequence(sequence, sequences.get(sequence.id())))
        && staged.base().objects().stream()
            .allMatch(object -> keepsObject(object, objects.get(object.id())))
        && staged.base().streamObjects(Routine.class).noneMatch(this::gainsOverload)
        && !hidesRelation()
        && TriggerDependencies.areUnchanged(staged.base(), change.target());
  }

  /** Returns whether a new relation may precede an existing one on a session's search path. */
  private boolean hidesRelation() {
    Set<RelationName> baseNames = streamRelationNames(staged.base()).collect(Collectors.toSet());
    Set<RelationName> unqualifiedNames =
        baseNames.stream().map(RelationName::removeSchema).collect(Collectors.toSet());
    return streamRelationNames(change.target())
        .anyMatch(
            name -> !baseNames.contains(name) && unqualifiedNames.contains(name.removeSchema()));
  }

  private static Stream<RelationName> streamRelationNames(Catalog catalog) {
    return Stream.of(
            catalog.tables().stream()
                .filter(Table::isVisible)
                .map(table -> new RelationName(table.namespace(), table.name())),
            catalog
                .streamObjects(View.class)
                .map(view -> new RelationName(view.namespace(), view.name())),
            catalog.sequences().stream()
                .map(sequence -> new RelationName(sequence.namespace(), sequence.name())))
        .flatMap(Function.identity());
  }

  /** Returns whether a call of {@code routine} may resolve to a function that the block creates. */
  private boolean gainsOverload(Routine routine) {
    return newRoutines.stream()
        .anyMatch(
            added ->
                added.name().equals(routine.name())
                    && countRequiredInputs(added) <= routine.listInputs().size()
                    && countRequiredInputs(routine) <= added.listInputs().size());
  }

  private static long countRequiredInputs(Routine routine) {
    return routine.listInputs().stream().filter(input -> input.defaultExpression() == null).count();
  }

  private List<Table> listExistingTables() {
    return staged.view().tables().stream().filter(table -> isExistingTable(table.id())).toList();
  }

  /** Returns whether the table is in the base, or is the rewritten copy of one that is. */
  private boolean isExistingTable(int tableId) {
    return tableId < staged.base().nextId() || staged.mapToBaseIds().containsKey(tableId);
  }

  private Set<Integer> listChildrenOfChangedKeys() {
    NavigableMap<Integer, ForeignKey> targetKeys =
        Elements.mapById(change.target().foreignKeys(), ForeignKey::id);
    var tableIds = new TreeSet<Integer>();
    for (ForeignKey key : staged.view().foreignKeys()) {
      ForeignKey target = targetKeys.get(key.id());
      if ((target == null || !key.equals(target.withValidated(key.validated())))
          && isExistingTable(key.childTableId())) {
        tableIds.add(key.childTableId());
      }
    }
    return tableIds;
  }

  private boolean keepsTable(Table table) {
    Table target = targetTables.get(table.id());
    return target != null
        && !change.truncatedTableIds().contains(table.id())
        && !convertsColumn(table)
        && (table.equals(target) || isExtension(applyRelaxations(table, target), target));
  }

  /** This includes a column that the block has added, since USING may read the others. */
  private boolean convertsColumn(Table table) {
    RowConversion conversion = change.conversionsByTableId().get(table.id());
    return conversion != null
        && conversion.assignsAny(table.columns().stream().map(Column::id).toList());
  }

  private static boolean isExtension(Table table, @Nullable Table target) {
    return target != null
        && (table.equals(target)
            || storeDefaults(table).equals(storeDefaults(removeAdditions(target, table))));
  }

  /** A rewrite or a publication stores the stream properties that a table has had implicitly. */
  private static Table storeDefaults(Table table) {
    return table.withStreamProperties(table.streamProperties());
  }

  /** Returns {@code target} without the elements, NOT NULLs and validations that are new in it. */
  private static Table removeAdditions(Table target, Table table) {
    Set<Integer> indexIds = Elements.mapById(table.indexes(), Index::id).keySet();
    NavigableMap<Integer, CheckConstraint> checks =
        Elements.mapById(table.checks(), CheckConstraint::id);
    return Elements.withContents(
        target,
        table.columns().stream()
            .map(column -> removeNewNotNull(target.columns().get(column.id()), column))
            .toList(),
        target.indexes().stream().filter(index -> indexIds.contains(index.id())).toList(),
        target.checks().stream()
            .filter(check -> checks.containsKey(check.id()))
            .map(check -> removeValidation(check, requireNonNull(checks.get(check.id()))))
            .toList());
  }

  private static Column removeNewNotNull(Column target, Column column) {
    return column.notNull() ? target : Elements.withState(target, target.state(), false);
  }

  private static CheckConstraint removeValidation(CheckConstraint target, CheckConstraint check) {
    return new CheckConstraint(
        target.id(),
        target.name(),
        target.expression(),
        target.columnIds(),
        check.validated(),
        target.state(),
        target.semanticsVersion());
  }

  /**
   * Returns {@code table} with those changes of {@code target} that only accept more writes: the
   * removal of a CHECK, a NOT NULL, an index that is not unique or an element that the block has
   * added, and a wider type.
   */
  private Table applyRelaxations(Table table, Table target) {
    Set<Integer> indexIds = Elements.mapById(target.indexes(), Index::id).keySet();
    Set<Integer> checkIds = Elements.mapById(target.checks(), CheckConstraint::id).keySet();
    int baseColumnCount = countBaseColumns(table);
    return Elements.withContents(
        table,
        table.columns().stream()
            .map(
                column ->
                    applyRelaxations(
                        column, target.columns().get(column.id()), column.id() >= baseColumnCount))
            .toList(),
        table.indexes().stream()
            .filter(
                index ->
                    indexIds.contains(index.id())
                        || (index.kind() == Index.Kind.UNIQUE && isInBase(index.id(), table)))
            .toList(),
        table.checks().stream().filter(check -> checkIds.contains(check.id())).toList());
  }

  private static Column applyRelaxations(Column column, Column target, boolean isAdded) {
    if (isAdded && target.state() == ElementState.DROPPED) {
      return target;
    }
    boolean keepsDefault =
        Objects.equals(column.findEffectiveDefault(), target.findEffectiveDefault());
    return Elements.withState(column, column.state(), target.notNull())
        .withType(target.type())
        .withGenerationAndDomain(column.generation(), (keepsDefault ? target : column).domain());
  }

  /** A rewrite gives all indexes new ids. */
  private boolean isInBase(int indexId, Table table) {
    return indexId < staged.base().nextId() || table.id() >= staged.base().nextId();
  }

  private int countBaseColumns(Table table) {
    int baseId = staged.mapToBaseIds().getOrDefault(table.id(), table.id());
    return requireNonNull(Elements.mapById(staged.base().tables(), Table::id).get(baseId))
        .columns()
        .size();
  }

  private static boolean keepsSequence(Sequence base, @Nullable Sequence target) {
    return target != null
        && target.name().equals(base.name())
        && target.namespace().equals(base.namespace());
  }

  /** A write depends on a domain only through the copy in its column. */
  private static boolean keepsObject(CatalogObject base, @Nullable CatalogObject target) {
    return switch (base) {
      case Role _, Publication _, Domain _, CopyMark _ -> true;
      case EnumType type ->
          target instanceof EnumType extended && extended.labels().containsAll(type.labels());
      case Routine _, View _, NamespaceEntry _, DatabaseEntry _, DatabaseLock _ ->
          base.equals(target);
    };
  }
}
