package io.kindb.sql.bind;

import static java.util.Objects.requireNonNull;

import io.kindb.catalog.Catalog;
import io.kindb.catalog.Dependency;
import io.kindb.catalog.SqlException;
import io.kindb.catalog.TableSchema;
import io.kindb.catalog.UserType;
import io.kindb.sql.ast.Expression;
import io.kindb.sql.ast.FromItem;
import io.kindb.sql.ast.QualifiedName;
import io.kindb.sql.ast.SelectItem;
import io.kindb.sql.ast.TypeName;
import io.kindb.sql.ddl.CatalogRelation;
import io.kindb.sql.ddl.UserTypes;
import io.kindb.sql.parser.Identifiers;
import io.kindb.sql.parser.QueryFormatter;
import io.kindb.sql.type.SqlType;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.SortedMap;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.UnaryOperator;

/**
 * Formats a bound query as the definition of a view, and collects its dependencies. The text keeps
 * its meaning under any search path and when a table gains a column: it has no stars in select
 * lists, relations have their schemas, FROM items have unique names, and columns have those names.
 */
final class QueryNormalizer implements QueryFormatter.Substitutions {
  private static final Set<String> SEQUENCE_FUNCTIONS = Set.of("nextval", "currval", "setval");

  private final ResolvedNames names;
  private final BindContext context;
  private final Catalog renamedCatalog;
  private final UnaryOperator<Expression> literalMapping;
  private final IdentityHashMap<FromItem, String> aliasesByItem = new IdentityHashMap<>();
  private final Set<String> usedAliases = new HashSet<>();
  private final SortedMap<Integer, SortedSet<Integer>> columnIdsByRelationId = new TreeMap<>();
  private final Set<Dependency> typeDependencies = new LinkedHashSet<>();

  /** The text gets the names that the objects have in {@code renamedCatalog}. */
  QueryNormalizer(
      ResolvedNames names,
      BindContext context,
      Catalog renamedCatalog,
      UnaryOperator<Expression> literalMapping) {
    this.names = names;
    this.context = context;
    this.renamedCatalog = renamedCatalog;
    this.literalMapping = literalMapping;
  }

  /** Must follow the formatting of the query. */
  List<Dependency> listDependencies() {
    names.joinedColumns.forEach(this::createReference);
    var dependencies = new ArrayList<Dependency>();
    columnIdsByRelationId.forEach(
        (relationId, columnIds) -> {
          CatalogRelation relation = getRenamedRelation(relationId);
          dependencies.add(
              new Dependency(
                  Dependency.Kind.RELATION,
                  relation.getNamespace().schemaName(),
                  relation.getName(),
                  List.copyOf(columnIds)));
        });
    dependencies.addAll(typeDependencies);
    // A rewrite changes the order of the ids.
    dependencies.sort(
        Comparator.comparing(Dependency::kind)
            .thenComparing(Dependency::schemaName)
            .thenComparing(Dependency::name));
    return List.copyOf(dependencies);
  }

  @Override
  public Expression mapExpression(Expression node) {
    Expression boundNode = names.boundNodesByCopy.get(node);
    if (boundNode != null) {
      return mapExpression(boundNode);
    }
    Integer outputIndex = names.outputIndexesByKey.get(node);
    if (outputIndex != null) {
      return new Expression.Literal(
          Expression.Literal.Kind.INTEGER, String.valueOf(outputIndex + 1));
    }
    List<ResolvedNames.ColumnUse> uses = names.usesByNode.get(node);
    if (uses != null) {
      return createReference(uses.getFirst());
    }
    FromItem rowItem = names.itemsByRowNode.get(node);
    if (rowItem != null && getRelation(rowItem).isScalar()) {
      return createReference(
          new ResolvedNames.ColumnUse(rowItem, getRelation(rowItem).columns().getFirst()));
    }
    if (rowItem != null) {
      checkRowStorable(rowItem);
      return node instanceof Expression.Star
          ? new Expression.Star(QualifiedName.of(getAlias(rowItem)))
          : new Expression.ColumnReference(null, getAlias(rowItem));
    }
    checkStorable(node);
    QualifiedName functionName = names.functionNamesByCall.get(node);
    if (functionName != null) {
      return ((Expression.FunctionCall) node).withName(functionName);
    }
    return node instanceof Expression.Cast cast ? mapCast(cast) : literalMapping.apply(node);
  }

  /**
   * With a column list, the row of a one-column function means that column's value in a stored view
   * and in its dump. See {@link FromBinder}.
   */
  private void checkRowStorable(FromItem item) {
    if (item instanceof FromItem.TableFunction function
        && getRelation(item).columns().size() == 1
        && (!listAliasColumns(item).isEmpty()
            || (function.alias() != null && !function.alias().columnNames().isEmpty()))) {
      throw SqlException.createUnsupported(
              "the whole row of the one-column function \"%s\" in a view"
                  .formatted(getRelation(item).name()))
          .withField(SqlException.Field.HINT, "Use the name of its column.");
    }
  }

  /** These would name a relation or its columns in a way that no dependency covers. */
  private static void checkStorable(Expression node) {
    if (node instanceof Expression.RowConstructor row
        && row.fields().stream().anyMatch(Expression.Star.class::isInstance)) {
      throw SqlException.createUnsupported("\"table.*\" in a row constructor of a view");
    }
    if (node instanceof Expression.FunctionCall call
        && SEQUENCE_FUNCTIONS.contains(call.name().name())) {
      throw SqlException.createUnsupported("a sequence function in a view");
    }
    if (node instanceof Expression.Cast(Expression.Literal literal, TypeName type)
        && type.name().equals("regclass")
        && literal.kind() == Expression.Literal.Kind.STRING
        && !literal.text().startsWith("pg_")) {
      throw SqlException.createUnsupported("a regclass constant in a view");
    }
  }

  private Expression mapCast(Expression.Cast cast) {
    TypeName type = mapType(cast.type());
    return type.equals(cast.type()) ? cast : new Expression.Cast(cast.operand(), type);
  }

  private TypeName mapType(TypeName type) {
    UserType definition =
        SqlType.findByInternalName(type.name()) != null
            ? null
            : UserTypes.findType(context.getCatalog(), context.getTypeScope(), type);
    if (definition == null) {
      return type.omitPublicSchema();
    }
    String name =
        renamedCatalog.objects().stream()
            .filter(object -> object.id() == definition.id())
            .findFirst()
            .orElseThrow()
            .name();
    String schemaName = definition.getNamespace().schemaName();
    typeDependencies.add(new Dependency(Dependency.Kind.TYPE, schemaName, name, List.of()));
    boolean isArray = type.array() || !type.getLocalName().equals(definition.name());
    return TypeName.createQualified(schemaName, name, type.modifiers(), isArray).omitPublicSchema();
  }

  @Override
  public List<SelectItem> mapSelectItem(SelectItem item) {
    if (item.expression() instanceof Expression.Star star) {
      return requireNonNull(names.usesByNode.get(star)).stream()
          .map(use -> createItem(createReference(use), use.column().name()))
          .toList();
    }
    String name = requireNonNull(names.namesByItem.get(item));
    return List.of(
        item.expression() instanceof Expression.ColumnReference reference
            ? createItem(mapExpression(reference), name)
            : new SelectItem(item.expression(), name));
  }

  private static SelectItem createItem(Expression expression, String name) {
    boolean hasName =
        expression instanceof Expression.ColumnReference reference && reference.name().equals(name);
    return new SelectItem(expression, hasName ? null : name);
  }

  @Override
  public FromItem mapFromItem(FromItem item) {
    return switch (item) {
      case FromItem.Join _ -> item;
      case FromItem.DerivedTable table ->
          new FromItem.DerivedTable(
              table.query(),
              new FromItem.Alias(getAlias(item), table.alias().columnNames()),
              table.lateral());
      case FromItem.TableFunction function ->
          new FromItem.TableFunction(
              function.call(),
              function.withOrdinality(),
              new FromItem.Alias(
                  getAlias(item),
                  listAliasColumns(item),
                  function.alias() == null
                      ? List.of()
                      : function.alias().columnTypes().stream().map(this::mapType).toList()));
      case FromItem.Relation relation -> mapRelation(relation);
    };
  }

  private FromItem mapRelation(FromItem.Relation item) {
    QualifiedName name = item.name();
    int relationId = findRelationId(item);
    if (relationId != 0) {
      columnIdsByRelationId.putIfAbsent(relationId, new TreeSet<>());
      CatalogRelation relation = getRenamedRelation(relationId);
      name = CatalogRelation.qualifyName(relation.getNamespace(), relation.getName());
    }
    var alias = new FromItem.Alias(getAlias(item), listAliasColumns(item));
    return new FromItem.Relation(
        name, alias.name().equals(name.name()) && alias.columnNames().isEmpty() ? null : alias);
  }

  private Expression createReference(ResolvedNames.ColumnUse use) {
    String name = use.column().name();
    FromItem item = use.item();
    if (item == null) {
      return new Expression.ColumnReference(null, name);
    }
    int relationId = findRelationId(item);
    if (relationId != 0 && use.column().columnNumber() > 0) {
      int columnId = use.column().columnNumber() - 1;
      columnIdsByRelationId.computeIfAbsent(relationId, _ -> new TreeSet<>()).add(columnId);
      if (!listAliasColumns(item).contains(name)) {
        name = getRenamedRelation(relationId).getColumnName(columnId);
      }
    }
    return new Expression.ColumnReference(QualifiedName.of(getAlias(item)), name);
  }

  /**
   * Names the columns of a function, except for the last ones that have the names of their table's
   * columns, and so can follow its changes.
   */
  private List<String> listAliasColumns(FromItem item) {
    if (item instanceof FromItem.Relation relation) {
      return relation.alias() == null ? List.of() : relation.alias().columnNames();
    }
    List<OutputColumn> columns = getRelation(item).columns();
    int count = columns.size();
    while (findRelationId(item) != 0 && count > 0 && hasOwnName(columns.get(count - 1))) {
      count--;
    }
    return columns.subList(0, count).stream().map(OutputColumn::name).toList();
  }

  private boolean hasOwnName(OutputColumn column) {
    return column
        .name()
        .equals(
            column.columnNumber() == 0
                ? FromBinder.ORDINALITY_NAME
                : CatalogRelation.getTableOrView(context.getCatalog(), column.tableId())
                    .getColumnName(column.columnNumber() - 1));
  }

  /** Returns 0 unless {@code item} is a user's table or view, or a function of a table's rows. */
  private int findRelationId(FromItem item) {
    if (item instanceof FromItem.TableFunction) {
      return getRelation(item).columns().stream()
          .mapToInt(OutputColumn::tableId)
          .findFirst()
          .orElse(0);
    }
    String schemaName = getRelation(item).origin().schemaName();
    if (schemaName == null || !(item instanceof FromItem.Relation relation)) {
      return 0;
    }
    var name = new QualifiedName(schemaName, relation.name().name());
    TableSchema table = context.findTable(name);
    return table != null ? table.getId() : requireNonNull(context.findView(name)).id();
  }

  private CatalogRelation getRenamedRelation(int relationId) {
    return CatalogRelation.getTableOrView(renamedCatalog, relationId);
  }

  private Scope.Relation getRelation(FromItem item) {
    return requireNonNull(names.relationsByItem.get(item));
  }

  private String getAlias(FromItem item) {
    return aliasesByItem.computeIfAbsent(
        item,
        _ -> {
          String name = getRelation(item).name();
          String alias = name;
          for (int suffix = 1; !usedAliases.add(alias); suffix++) {
            // The suffix must survive the truncation of identifiers.
            alias =
                (name.getBytes(StandardCharsets.UTF_8).length > Identifiers.MAX_LENGTH_BYTES - 8
                        ? "item"
                        : name)
                    + "_"
                    + suffix;
          }
          return alias;
        });
  }
}
