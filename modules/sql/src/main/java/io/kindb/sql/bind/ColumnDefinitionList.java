package io.kindb.sql.bind;

import io.kindb.catalog.Domain;
import io.kindb.catalog.SqlException;
import io.kindb.catalog.SqlState;
import io.kindb.sql.ast.Expression.FunctionCall;
import io.kindb.sql.ast.FromItem;
import io.kindb.sql.ast.TypeName;
import io.kindb.sql.expression.BoundExpression;
import io.kindb.sql.expression.CastContext;
import io.kindb.sql.expression.JsonRecords;
import io.kindb.sql.expression.RowValues;
import io.kindb.sql.type.ModifiedType;
import io.kindb.sql.type.SqlType;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;

/** Binds {@code call AS name (column type, ...)}, for a function that returns {@code record}. */
record ColumnDefinitionList(ClauseBinder binder, FromItem.Alias alias) {
  TableFunctionColumns bindColumns(FunctionCall call) {
    List<String> names = alias.columnNames();
    if (Set.copyOf(names).size() < names.size()) {
      throw new SqlException(
          SqlState.DUPLICATE_COLUMN, "a column definition list has a name more than once");
    }
    List<ModifiedType> types = alias.columnTypes().stream().map(this::resolveType).toList();
    SqlType rowType =
        RowValues.createRowType(
            IntStream.range(0, names.size())
                .mapToObj(index -> new SqlType.Field(names.get(index), types.get(index).type()))
                .toList());
    BoundExpression row = bindCall(call, rowType);
    return new TableFunctionColumns(
        IntStream.range(0, names.size())
            .mapToObj(
                index ->
                    OutputColumn.of(names.get(index), convertField(row, index, types.get(index))))
            .toList(),
        /* isScalar= */ false);
  }

  private BoundExpression bindCall(FunctionCall call, SqlType rowType) {
    String name = call.name().toString();
    if (JsonRecords.isFunctionName(name) && call.arguments().size() == 1) {
      var function = new JsonRecords(name, rowType);
      BoundExpression document =
          binder.bindArgument(call.arguments().getFirst(), function.getArgumentType(), name);
      return function.returnsSet()
          ? binder.getCalls().addSetCall(function.bindRecordSet(document))
          : function.bindRecord(document);
    }
    RoutineBindings routines = binder.getContext().getRoutines();
    routines.declareRecordType(call, rowType);
    BoundExpression row = binder.bindExpression(call);
    if (routines.hasUnusedRecordType(call)) {
      throw new SqlException(
          SqlState.SYNTAX_ERROR,
          "a column definition list is only allowed for functions returning \"record\"");
    }
    return row;
  }

  private BoundExpression convertField(BoundExpression row, int index, ModifiedType type) {
    BindContext context = binder.getContext();
    BoundExpression value =
        context
            .getCoercer()
            .coerce(RowValues.selectField(row, index), type, CastContext.ASSIGNMENT);
    Domain domain = binder.findDomain(alias.columnTypes().get(index));
    return domain == null ? value : context.getCoercer().testDomain(value, domain);
  }

  private ModifiedType resolveType(TypeName name) {
    Domain domain = binder.findDomain(name);
    return domain != null
        ? ModifiedType.of(domain.baseType())
        : ModifiedType.resolve(binder.qualifyType(name), binder.getContext()::getEnumTypes);
  }
}
