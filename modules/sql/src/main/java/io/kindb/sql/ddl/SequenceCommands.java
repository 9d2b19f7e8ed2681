package io.kindb.sql.ddl;

import io.kindb.catalog.Column;
import io.kindb.catalog.DataType;
import io.kindb.catalog.NamespaceKey;
import io.kindb.catalog.Sequence;
import io.kindb.catalog.SqlException;
import io.kindb.catalog.SqlState;
import io.kindb.catalog.Table;
import io.kindb.runtime.ClusterFeature;
import io.kindb.sql.ast.DdlCommand;
import io.kindb.sql.ast.DdlCommand.CreateSequence;
import io.kindb.sql.ast.DdlCommand.RelationKind;
import io.kindb.sql.ast.QualifiedName;
import io.kindb.sql.ast.SequenceChange;
import io.kindb.sql.ast.SequenceOptions;
import io.kindb.sql.ast.TypeName;
import io.kindb.sql.parser.SqlFormatter;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Creates and alters sequences, including those of serial and identity columns. */
final class SequenceCommands {
  private static final SequenceChange NO_CHANGE =
      new SequenceChange(SequenceOptions.DEFAULTS, false, false, false, null);

  private final CatalogDraft draft;

  SequenceCommands(CatalogDraft draft) {
    this.draft = draft;
  }

  void createSequence(CreateSequence command) {
    NamespaceKey namespace = draft.resolveNewNamespace(command.name());
    if (draft.claimRelationName(namespace, command.name().name(), command.ifNotExists())) {
      TypeName type = command.options().type();
      addSequence(
          namespace,
          command.name().name(),
          type == null ? DataType.BIGINT : ColumnTypes.resolveType(draft, type).dataType(),
          command.options());
    }
  }

  /** Creates a sequence that {@code column} owns and takes its default from. */
  void attachSequence(
      int tableId, Column column, @Nullable QualifiedName declaredName, SequenceOptions options) {
    if (column.sequenceId() != 0) {
      throw createSecondSequenceError();
    }
    QualifiedName name =
        declaredName != null
            ? declaredName
            : QualifiedName.of(
                ObjectNames.chooseRelationName(
                    draft, draft.getTable(tableId), List.of(column.name()), "seq"));
    NamespaceKey namespace = draft.getTable(tableId).namespace();
    checkOwnerNamespace(
        name.schema() == null ? namespace : draft.resolveNewNamespace(name),
        draft.getTable(tableId));
    draft.claimRelationName(namespace, name.name(), false);
    Sequence sequence = addSequence(namespace, name.name(), column.type().dataType(), options);
    draft.editColumn(
        tableId,
        column.id(),
        builder -> {
          builder.notNull = true;
          builder.sequenceId = sequence.id();
          builder.defaultExpression =
              SqlFormatter.formatExpression(SequenceReferences.createNextValueCall(sequence));
        });
  }

  void alterSequence(DdlCommand.AlterSequence command) {
    Sequence sequence = resolveSequence(command.name(), command.ifExists());
    if (sequence == null) {
      return;
    }
    sequence = changeSequence(sequence, command.change());
    if (command.owner() != null) {
      setOwningColumn(
          sequence, draft.resolveTable(command.owner().table()), command.owner().columnName());
    }
  }

  private static SqlException createSecondSequenceError() {
    return SqlException.createUnsupported("a column that owns two sequences")
        .withField(SqlException.Field.HINT, "Drop the column's sequence first.");
  }

  private void setOwningColumn(Sequence sequence, Table table, String columnName) {
    checkOwnerNamespace(sequence.namespace(), table);
    Column column = ColumnCommands.resolveColumn(table, columnName);
    if (column.sequenceId() != 0 && column.sequenceId() != sequence.id()) {
      throw createSecondSequenceError();
    }
    TableColumn owner = TableColumn.findOwner(draft.getCatalog(), sequence.id());
    if (owner != null) {
      if (owner.column().identity() != Column.Identity.NONE) {
        throw SqlException.createUnsupported("changing the ownership of an identity sequence");
      }
      draft.editColumn(owner.table().id(), owner.column().id(), builder -> builder.sequenceId = 0);
    }
    draft.editColumn(table.id(), column.id(), builder -> builder.sequenceId = sequence.id());
  }

  /** Changes the sequence's type, and each bound that was at the limit of the previous type. */
  void changeSequenceType(int sequenceId, DataType newType) {
    applyOptions(draft.getSequence(sequenceId), newType, NO_CHANGE);
  }

  /** Returns the new definition. */
  Sequence changeSequence(Sequence sequence, SequenceChange change) {
    TypeName type = change.options().type();
    Sequence changed =
        applyOptions(
            sequence,
            type == null ? sequence.dataType() : ColumnTypes.resolveType(draft, type).dataType(),
            change);
    if (change.restarts()) {
      long value = Objects.requireNonNullElse(change.restartValue(), changed.start());
      checkOption(
          changed.isInBounds(value),
          "RESTART value (%d) must be between MINVALUE (%d) and MAXVALUE (%d)"
              .formatted(value, changed.minimum(), changed.maximum()));
      return restartSequence(changed, value);
    }
    if (changed.increment() != sequence.increment()
        && draft.getBase().sequences().stream().anyMatch(other -> other.id() == sequence.id())) {
      throw SqlException.createUnsupported("changing the INCREMENT of a sequence without RESTART")
          .withField(SqlException.Field.HINT, "Add RESTART WITH a value above the last one.");
    }
    return changed;
  }

  /** A sequence restarts under a new id, which also voids the blocks that nodes have reserved. */
  Sequence restartSequence(Sequence sequence, long firstValue) {
    Sequence restarted = sequence.withIdentity(draft.allocateId(), sequence.name());
    TableColumn owner = TableColumn.findOwner(draft.getCatalog(), sequence.id());
    draft.removeSequence(sequence.id());
    if (owner != null) {
      draft.editColumn(
          owner.table().id(), owner.column().id(), builder -> builder.sequenceId = restarted.id());
    }
    return putSequence(restarted, firstValue);
  }

  private Sequence putSequence(Sequence definition, long firstValue) {
    Sequence sequence = definition.withFirstValue(firstValue);
    if (sequence.restartValue() != null) {
      draft.checkFeature(
          ClusterFeature.SEQUENCE_RESTARTS, "a sequence that begins after its START");
    }
    draft.putSequence(sequence);
    return sequence;
  }

  private Sequence applyOptions(Sequence sequence, DataType type, SequenceChange change) {
    SequenceOptions options = change.options();
    long increment = Objects.requireNonNullElse(options.increment(), sequence.increment());
    checkOption(increment != 0, "INCREMENT must not be zero");
    long previousLimit = getMaxValue(sequence.dataType());
    long limit = getMaxValue(type);
    long minimum = sequence.minimum() == ~previousLimit ? ~limit : sequence.minimum();
    long maximum = sequence.maximum() == previousLimit ? limit : sequence.maximum();
    minimum =
        change.resetsMinimum()
            ? (increment > 0 ? 1 : ~limit)
            : Objects.requireNonNullElse(options.minimum(), minimum);
    maximum =
        change.resetsMaximum()
            ? (increment > 0 ? limit : -1)
            : Objects.requireNonNullElse(options.maximum(), maximum);
    long start = Objects.requireNonNullElse(options.start(), sequence.start());
    checkBounds(type, minimum, maximum, start);
    // A new START changes only what a later RESTART does.
    return putSequence(
        new Sequence(
            sequence.id(),
            sequence.name(),
            type,
            start,
            increment,
            minimum,
            maximum,
            checkCacheSize(Objects.requireNonNullElse(options.cacheSize(), sequence.cacheSize())),
            sequence.originalId(),
            sequence.namespace()),
        change.restarts() ? start : sequence.getFirstValue());
  }

  private static void checkOwnerNamespace(NamespaceKey sequenceNamespace, Table owner) {
    if (!sequenceNamespace.equals(owner.namespace())) {
      throw new SqlException(
          SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
          "sequence must be in same schema as table it is linked to");
    }
  }

  private Sequence addSequence(
      NamespaceKey namespace, String name, DataType type, SequenceOptions options) {
    long increment = Objects.requireNonNullElse(options.increment(), 1L);
    long maxValue = getMaxValue(type);
    long minValue = ~maxValue;
    long minimum = Objects.requireNonNullElse(options.minimum(), increment > 0 ? 1 : minValue);
    long maximum = Objects.requireNonNullElse(options.maximum(), increment > 0 ? maxValue : -1);
    long start = Objects.requireNonNullElse(options.start(), increment > 0 ? minimum : maximum);
    checkOption(increment != 0, "INCREMENT must not be zero");
    checkBounds(type, minimum, maximum, start);
    long cacheSize = checkCacheSize(Objects.requireNonNullElse(options.cacheSize(), 1L));
    var sequence =
        new Sequence(
            draft.allocateId(),
            name,
            type,
            start,
            increment,
            minimum,
            maximum,
            cacheSize,
            0,
            namespace);
    draft.putSequence(sequence);
    return sequence;
  }

  private @Nullable Sequence resolveSequence(QualifiedName name, boolean ifExists) {
    return switch (draft.resolveRelation(name, ifExists)) {
      case null -> null;
      case CatalogRelation.OfSequence(Sequence sequence) -> sequence;
      case CatalogRelation other ->
          throw CatalogDraft.createWrongKindError(other, RelationKind.SEQUENCE);
    };
  }

  private static void checkBounds(DataType type, long minimum, long maximum, long start) {
    long maxValue = getMaxValue(type);
    long minValue = ~maxValue;
    checkOption(
        maximum <= maxValue,
        "MAXVALUE (%d) is out of range for sequence data type %s"
            .formatted(maximum, type.getSqlName()));
    checkOption(
        minimum >= minValue,
        "MINVALUE (%d) is out of range for sequence data type %s"
            .formatted(minimum, type.getSqlName()));
    checkOption(
        minimum < maximum,
        "MINVALUE (%d) must be less than MAXVALUE (%d)".formatted(minimum, maximum));
    checkOption(
        start >= minimum,
        "START value (%d) cannot be less than MINVALUE (%d)".formatted(start, minimum));
    checkOption(
        start <= maximum,
        "START value (%d) cannot be greater than MAXVALUE (%d)".formatted(start, maximum));
  }

  private static long checkCacheSize(long cacheSize) {
    checkOption(cacheSize > 0, "CACHE (%d) must be greater than zero".formatted(cacheSize));
    return cacheSize;
  }

  private static void checkOption(boolean valid, String message) {
    if (!valid) {
      throw new SqlException(SqlState.INVALID_PARAMETER_VALUE, message);
    }
  }

  private static long getMaxValue(DataType type) {
    return switch (type) {
      case SMALLINT -> Short.MAX_VALUE;
      case INTEGER -> Integer.MAX_VALUE;
      default -> Long.MAX_VALUE;
    };
  }
}
