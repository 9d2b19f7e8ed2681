package io.kindb.sql.ddl;

import static java.util.Objects.requireNonNull;

import io.kindb.catalog.Catalog;
import io.kindb.catalog.Column;
import io.kindb.catalog.Domain;
import io.kindb.catalog.EnumType;
import io.kindb.catalog.NamespaceKey;
import io.kindb.catalog.SqlException;
import io.kindb.catalog.SqlState;
import io.kindb.catalog.Table;
import io.kindb.catalog.UserType;
import io.kindb.sql.ast.DdlCommand.TypeCommand;
import io.kindb.sql.ast.QualifiedName;
import io.kindb.sql.parser.Identifiers;
import io.kindb.sql.type.TypeErrors;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Creates, alters and drops enum types, and keeps the copies in the columns equal to them. */
record EnumCommands(CatalogDraft draft, StoredExpressions expressions) {
  /** The distance of appended labels. It can be halved 44 times for the labels between them. */
  private static final long POSITION_STEP = 1L << 44;

  private static final int MAX_LABEL_COUNT = 10_000;

  /**
   * Other sessions enforce a block's new CHECK with the labels that they know, so it cannot read an
   * existing column whose enum the block has changed.
   */
  static void checkSharedConstraints(Catalog base, Catalog view) {
    Map<Integer, Table> baseTables =
        base.tables().stream().collect(Collectors.toMap(Table::id, table -> table));
    for (Table table : view.tables()) {
      List<Column> baseColumns = baseTables.getOrDefault(table.id(), table).columns();
      if (table.checks().stream()
          .filter(check -> check.id() >= base.nextId())
          .flatMap(check -> check.columnIds().stream())
          .filter(id -> id < baseColumns.size())
          .anyMatch(
              id ->
                  !Objects.equals(
                      baseColumns.get(id).type().enumType(),
                      table.columns().get(id).type().enumType()))) {
        throw SqlException.createUnsupported(
            "altering an enum and adding a CHECK on its column in one transaction");
      }
    }
  }

  void applyCommand(TypeCommand command, RoleCommands roles) {
    switch (command) {
      case TypeCommand.Create create -> createType(create);
      case TypeCommand.AddLabel add -> addLabel(add);
      case TypeCommand.RenameLabel rename -> renameLabel(rename);
      case TypeCommand.RenameType(QualifiedName name, String newName) -> {
        EnumType type = resolveType(name);
        UserTypes.claimName(draft, type.getNamespace(), newName);
        replaceType(type, type.withName(newName));
      }
      case TypeCommand.SetTypeOwner setOwner -> {
        resolveType(setOwner.name());
        roles.checkNewOwner(setOwner.owner());
      }
      case TypeCommand.DropTypes drop -> dropTypes(drop);
    }
  }

  private void createType(TypeCommand.Create command) {
    NamespaceKey namespace = draft.resolveNewNamespace(command.name());
    UserTypes.claimName(draft, namespace, command.name().name());
    checkLabelCount(command.labels().size());
    if (Set.copyOf(command.labels()).size() < command.labels().size()) {
      throw new SqlException(
          SqlState.UNIQUE_VIOLATION, "an enum label is specified more than once");
    }
    int typeId = draft.allocateId();
    draft.allocateId(); // That of the array type.
    var labels = new ArrayList<EnumType.Label>();
    command.labels().forEach(text -> labels.add(createLabel(text, labels.size() * POSITION_STEP)));
    draft.putObject(
        new EnumType(
            typeId,
            draft.getScope().databaseId(),
            command.name().name(),
            List.copyOf(labels),
            namespace.findUserSchemaName()));
  }

  private void addLabel(TypeCommand.AddLabel command) {
    EnumType type = resolveType(command.name());
    if (findLabelIndex(type, command.label()) >= 0) {
      draft.skipOrThrow(command.ifNotExists(), createDuplicateLabelError(command.label()));
      return;
    }
    var labels = new ArrayList<>(type.labels());
    checkLabelCount(labels.size() + 1);
    int index =
        command.neighbor() == null
            ? labels.size()
            : resolveLabelIndex(type, command.neighbor()) + (command.before() ? 0 : 1);
    labels.add(index, createLabel(command.label(), choosePosition(labels, index)));
    replaceType(type, type.withLabels(labels));
  }

  private static long choosePosition(List<EnumType.Label> labels, int index) {
    if (index == labels.size()) {
      return labels.isEmpty() ? 0 : labels.getLast().position() + POSITION_STEP;
    }
    long next = labels.get(index).position();
    long gap = index == 0 ? 2 * POSITION_STEP : next - labels.get(index - 1).position();
    if (gap < 2) {
      throw new SqlException(
          SqlState.PROGRAM_LIMIT_EXCEEDED,
          "too many labels were added before enum label \"%s\""
              .formatted(labels.get(index).text()));
    }
    return next - gap / 2;
  }

  private void renameLabel(TypeCommand.RenameLabel command) {
    EnumType type = resolveType(command.name());
    checkLabelLength(command.newLabel());
    int index = resolveLabelIndex(type, command.label());
    if (findLabelIndex(type, command.newLabel()) >= 0) {
      throw createDuplicateLabelError(command.newLabel());
    }
    var labels = new ArrayList<>(type.labels());
    EnumType.Label label = labels.get(index);
    labels.set(index, new EnumType.Label(label.id(), command.newLabel(), label.position(), false));
    replaceType(type, type.withLabels(labels));
  }

  private void replaceType(EnumType oldType, EnumType newType) {
    List<StoredText> texts = StoredText.listTexts(draft);
    List<String> newTexts =
        texts.stream()
            .map(new EnumReplacement(expressions, oldType, newType)::convertText)
            .toList();
    for (int index = 0; index < texts.size(); index++) {
      texts.get(index).replaceText(newTexts.get(index));
    }
    draft.putObject(newType);
    List<TableColumn> dependents = listDependentColumns(oldType);
    for (TableColumn dependent : dependents) {
      draft.editColumn(
          dependent.table().id(),
          dependent.column().id(),
          column -> column.type = column.type.withEnumType(newType));
    }
    dependents.stream()
        .map(dependent -> dependent.table().id())
        .distinct()
        .forEach(
            id ->
                draft.putTable(
                    new IndexDefinitions(draft, expressions, draft.getTable(id)).rebindIndexes()));
  }

  private void dropTypes(TypeCommand.DropTypes command) {
    var types = new LinkedHashSet<EnumType>();
    for (QualifiedName name : command.names()) {
      EnumType type = findType(name);
      if (type == null) {
        draft.skipMissingObject(name, command.ifExists(), createUndefinedError(name));
      } else {
        types.add(type);
      }
    }
    for (EnumType type : types) {
      UserTypes.dropType(draft, expressions, type, listDependentColumns(type), command.cascade());
    }
  }

  private List<TableColumn> listDependentColumns(EnumType type) {
    return TableColumn.streamColumns(draft.getCatalog())
        .filter(candidate -> candidate.column().type().usesEnum(type.id()))
        .toList();
  }

  private EnumType resolveType(QualifiedName name) {
    EnumType type = findType(name);
    if (type == null) {
      draft.skipMissingObject(name, false, createUndefinedError(name));
    }
    return requireNonNull(type);
  }

  private @Nullable EnumType findType(QualifiedName name) {
    UserType type = UserTypes.findTarget(draft, name);
    if (type instanceof Domain) {
      throw SqlException.createUnsupported("ALTER TYPE or DROP TYPE of a domain")
          .withField(SqlException.Field.HINT, "Use ALTER DOMAIN or DROP DOMAIN.");
    }
    if (UserTypes.isBuiltIn(name)
        || (type == null && draft.findRelation(name) instanceof CatalogRelation.OfTable)) {
      throw new SqlException(SqlState.WRONG_OBJECT_TYPE, name.name() + " is not an enum");
    }
    return (EnumType) type;
  }

  private EnumType.Label createLabel(String text, long position) {
    checkLabelLength(text);
    return new EnumType.Label(draft.allocateId(), text, position, false);
  }

  private static int findLabelIndex(EnumType type, String text) {
    return type.labels().stream().map(EnumType.Label::text).toList().indexOf(text);
  }

  private static int resolveLabelIndex(EnumType type, String text) {
    int index = findLabelIndex(type, text);
    if (index < 0) {
      throw TypeErrors.createInvalidParameter(
          "\"%s\" is not an existing enum label".formatted(text));
    }
    return index;
  }

  private static void checkLabelLength(String text) {
    if (text.getBytes(StandardCharsets.UTF_8).length > Identifiers.MAX_LENGTH_BYTES) {
      throw new SqlException(SqlState.INVALID_NAME, "invalid enum label \"%s\"".formatted(text))
          .withField(
              SqlException.Field.DETAIL,
              "Labels must be %d bytes or less.".formatted(Identifiers.MAX_LENGTH_BYTES));
    }
  }

  private static void checkLabelCount(int labelCount) {
    if (labelCount > MAX_LABEL_COUNT) {
      throw new SqlException(
          SqlState.PROGRAM_LIMIT_EXCEEDED,
          "an enum can have at most %d labels".formatted(MAX_LABEL_COUNT));
    }
  }

  private static SqlException createDuplicateLabelError(String text) {
    return new SqlException(
        SqlState.DUPLICATE_OBJECT, "enum label \"%s\" already exists".formatted(text));
  }

  private static SqlException createUndefinedError(QualifiedName name) {
    return new SqlException(
        SqlState.UNDEFINED_OBJECT, "type \"%s\" does not exist".formatted(name));
  }
}
