package io.kindb.sql.ddl;

import static java.util.Objects.requireNonNull;

import io.kindb.catalog.Column;
import io.kindb.catalog.ColumnType;
import io.kindb.catalog.Domain;
import io.kindb.catalog.ElementState;
import io.kindb.catalog.NamespaceKey;
import io.kindb.catalog.SqlException;
import io.kindb.catalog.SqlState;
import io.kindb.catalog.Table;
import io.kindb.catalog.UserType;
import io.kindb.sql.ast.AlterAction;
import io.kindb.sql.ast.DdlCommand.DomainCommand;
import io.kindb.sql.ast.Expression;
import io.kindb.sql.ast.QualifiedName;
import io.kindb.sql.ast.TableConstraint;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Creates, alters and drops domains, and keeps the copies in the columns equal to them. */
record DomainCommands(CatalogDraft draft, StoredExpressions expressions, RoleCommands roles) {
  void applyCommand(DomainCommand command) {
    switch (command) {
      case DomainCommand.Create create -> createDomain(create);
      case DomainCommand.Alter(QualifiedName name, AlterAction action) -> {
        Domain domain = resolveDomain(name);
        Domain altered = applyAction(domain, action);
        replaceDomain(
            altered,
            altered.selectValidatedChecks().checks().size()
                    > domain.selectValidatedChecks().checks().size()
                || (altered.notNull() && !domain.notNull()));
      }
      case DomainCommand.RenameDomain(QualifiedName name, String newName) -> {
        Domain domain = resolveDomain(name);
        UserTypes.claimName(draft, domain.getNamespace(), newName);
        replaceDomain(domain.withName(newName), false);
      }
      case DomainCommand.SetDomainOwner setOwner -> {
        resolveDomain(setOwner.name());
        roles.checkNewOwner(setOwner.owner());
      }
      case DomainCommand.Remove drop -> dropDomains(drop);
    }
  }

  private void createDomain(DomainCommand.Create command) {
    NamespaceKey namespace = draft.resolveNewNamespace(command.name());
    UserTypes.claimName(draft, namespace, command.name().name());
    ColumnType baseType = ColumnTypes.resolveType(draft, command.type());
    if (baseType.enumType() != null
        || UserTypes.findDomain(draft::getCatalog, draft.getScope(), command.type()) != null) {
      throw SqlException.createUnsupported("a domain over an enum or another domain");
    }
    var domain =
        new Domain(
            draft.allocateId(),
            draft.getScope().databaseId(),
            command.name().name(),
            baseType,
            false,
            null,
            List.of(),
            namespace.findUserSchemaName());
    for (AlterAction action : command.actions()) {
      domain = applyAction(domain, action);
    }
    draft.putObject(domain);
  }

  private Domain applyAction(Domain domain, AlterAction action) {
    return switch (action) {
      case AlterAction.SetNotNull change -> domain.withNotNull(change.notNull());
      case AlterAction.SetDefault change ->
          domain.withDefault(
              change.expression() == null
                  ? null
                  : expressions.formatDefault(
                      createValueColumn(domain), checkSelfContained(change.expression())));
      case AlterAction.AddConstraint(TableConstraint.Check check) -> addCheck(domain, check);
      case AlterAction.DropConstraint drop -> {
        checkConstraintExists(domain, drop.name(), drop.ifExists());
        yield domain.withChecks(
            domain.checks().stream().filter(check -> !check.name().equals(drop.name())));
      }
      case AlterAction.ValidateConstraint(String name) -> {
        checkConstraintExists(domain, name, false);
        yield domain.withChecks(
            domain.checks().stream()
                .map(
                    check ->
                        check.name().equals(name)
                            ? new Domain.Check(
                                check.id(), name, check.expression(), /* notValid= */ false)
                            : check));
      }
      default ->
          throw new IllegalArgumentException(
              "action=%s does not apply to a domain".formatted(action));
    };
  }

  private Domain addCheck(Domain domain, TableConstraint.Check check) {
    String name = check.name() != null ? check.name() : domain.name() + "_check";
    for (int suffix = 1; check.name() == null && hasCheck(domain, name); suffix++) {
      name = domain.name() + "_check" + suffix;
    }
    if (hasCheck(domain, name)) {
      throw new SqlException(
          SqlState.DUPLICATE_OBJECT,
          "constraint \"%s\" for domain \"%s\" already exists".formatted(name, domain.name()));
    }
    var table =
        new Table(
            domain.id(),
            "",
            List.of(createValueColumn(domain)),
            "",
            List.of(),
            List.of(),
            List.of(),
            ElementState.PUBLIC);
    var added =
        new Domain.Check(
            draft.allocateId(),
            name,
            expressions.formatCheck(table, checkSelfContained(check.condition())),
            check.notValid());
    return domain.withChecks(Stream.concat(domain.checks().stream(), Stream.of(added)));
  }

  /** No dependency of a domain on a relation is recorded. */
  private static Expression checkSelfContained(Expression expression) {
    if (StoredExpressions.streamNodes(expression)
        .anyMatch(
            node ->
                SequenceReferences.isNextValueCall(node)
                    || (node instanceof Expression.Cast cast
                        && cast.type().equals(SequenceReferences.REGCLASS)))) {
      throw SqlException.createUnsupported("nextval or a regclass constant in a domain");
    }
    return expression;
  }

  static Column createValueColumn(Domain domain) {
    return Column.createPlain(0, Domain.VALUE_NAME, domain.baseType());
  }

  private void checkConstraintExists(Domain domain, String name, boolean ifExists) {
    if (!hasCheck(domain, name)) {
      draft.skipOrThrow(
          ifExists,
          new SqlException(
              SqlState.UNDEFINED_OBJECT,
              "constraint \"%s\" of domain \"%s\" does not exist".formatted(name, domain.name())));
    }
  }

  private static boolean hasCheck(Domain domain, String name) {
    return domain.checks().stream().anyMatch(check -> check.name().equals(name));
  }

  /** With {@code isStricter}, a rewrite assigns each stored value again, which tests it. */
  private void replaceDomain(Domain domain, boolean isStricter) {
    List<TableColumn> dependents = listDependentColumns(draft, domain);
    putDomain(draft, domain);
    var conversionsByTableId = new TreeMap<Integer, ConversionBuilder>();
    for (TableColumn dependent : dependents) {
      int tableId = dependent.table().id();
      Column column = dependent.column();
      if (isStricter) {
        conversionsByTableId
            .computeIfAbsent(tableId, _ -> expressions.createConversionBuilder(dependent.table()))
            .assignColumn(
                draft.getTable(tableId).columns().get(column.id()),
                new Expression.ColumnReference(null, column.name()));
      }
    }
    conversionsByTableId.values().forEach(ConversionBuilder::completeConversion);
  }

  private void dropDomains(DomainCommand.Remove command) {
    var domains = new LinkedHashSet<Domain>();
    command
        .names()
        .forEach(
            name -> Stream.ofNullable(findDomain(name, command.ifExists())).forEach(domains::add));
    for (Domain domain : domains) {
      UserTypes.dropType(
          draft, expressions, domain, listDependentColumns(draft, domain), command.cascade());
    }
  }

  /** Replaces the domain, and its copy in each of its columns. */
  static void putDomain(CatalogDraft draft, Domain domain) {
    draft.putObject(domain);
    for (TableColumn dependent : listDependentColumns(draft, domain)) {
      draft.editColumn(
          dependent.table().id(), dependent.column().id(), builder -> builder.domain = domain);
    }
  }

  private static List<TableColumn> listDependentColumns(CatalogDraft draft, Domain domain) {
    return TableColumn.streamColumns(draft.getCatalog())
        .filter(
            candidate ->
                candidate.column().domain() != null
                    && candidate.column().domain().id() == domain.id())
        .toList();
  }

  private Domain resolveDomain(QualifiedName name) {
    return requireNonNull(findDomain(name, false));
  }

  private @Nullable Domain findDomain(QualifiedName name, boolean ifExists) {
    UserType type = UserTypes.findTarget(draft, name);
    if (type instanceof Domain domain) {
      return domain;
    }
    if (type != null || UserTypes.isBuiltIn(name)) {
      throw new SqlException(SqlState.WRONG_OBJECT_TYPE, name.name() + " is not a domain");
    }
    draft.skipMissingObject(
        name,
        ifExists,
        new SqlException(SqlState.UNDEFINED_OBJECT, "type \"%s\" does not exist".formatted(name)));
    return null;
  }
}
