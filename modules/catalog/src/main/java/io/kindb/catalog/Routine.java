package io.kindb.catalog;

import io.kindb.runtime.Since;
import io.kindb.runtime.Tag;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A function in SQL or PL/pgSQL.
 *
 * @param returnTableName if the result is a row of a table, its name, or else empty
 * @param returnSchemaName the schema of that table, or null if it is the function's
 * @param settings the names and values of its SET clauses, in turns
 * @param calledNames includes the names of the functions that {@code body} calls
 */
@Tag(25)
@Since(5)
public record Routine(
    int id,
    NamespaceKey namespace,
    String name,
    List<Parameter> parameters,
    int returnTypeOid,
    String returnTableName,
    boolean returnsSet,
    boolean isSql,
    Volatility volatility,
    boolean isStrict,
    boolean isSecurityDefiner,
    List<String> settings,
    String body,
    Access access,
    List<String> calledNames,
    @Since(7) @Nullable String returnSchemaName)
    implements CatalogObject {
  /** The result type of a trigger function. */
  public static final int TRIGGER_TYPE_OID = 2279;

  /** What a function promises. Only a volatile one may write. */
  public enum Volatility {
    @Tag(0)
    IMMUTABLE,
    @Tag(1)
    STABLE,
    @Tag(2)
    VOLATILE
  }

  /** The most that a function's statements may do. */
  public enum Access {
    @Tag(0)
    NONE,
    @Tag(1)
    READS,
    /** Writes, locks or dynamic SQL. */
    @Tag(2)
    EFFECTS;

    public Access combine(Access other) {
      return compareTo(other) >= 0 ? this : other;
    }
  }

  /** The direction of a parameter. */
  public enum Mode {
    @Tag(0)
    IN,
    @Tag(1)
    OUT,
    @Tag(2)
    INOUT,
    @Tag(3)
    TABLE
  }

  /** {@code name} is empty if the parameter has none. */
  public record Parameter(Mode mode, String name, int typeOid, @Nullable String defaultExpression) {
    public boolean isInput() {
      return mode == Mode.IN || mode == Mode.INOUT;
    }
  }

  public static Routine getRoutine(Catalog catalog, int routineId) {
    return catalog
        .streamObjects(Routine.class)
        .filter(routine -> routine.id == routineId)
        .findFirst()
        .orElseThrow();
  }

  public List<Parameter> listInputs() {
    return parameters.stream().filter(Parameter::isInput).toList();
  }

  public List<Parameter> listOutputs() {
    return parameters.stream().filter(parameter -> parameter.mode != Mode.IN).toList();
  }

  public List<Integer> listInputTypeOids() {
    return listInputs().stream().map(Parameter::typeOid).toList();
  }

  public NamespaceKey getReturnNamespace() {
    return returnSchemaName == null
        ? namespace
        : new NamespaceKey(namespace.databaseId(), returnSchemaName);
  }

  public boolean isVolatile() {
    return volatility == Volatility.VOLATILE;
  }

  /** Returns the access of this function and of all that it may call. */
  public Access computeAccess(Catalog catalog) {
    var reached = new ArrayList<>(List.of(this));
    var reachedIds = new HashSet<>(List.of(id));
    for (int index = 0; index < reached.size(); index++) {
      List<String> names = reached.get(index).calledNames;
      catalog
          .streamObjects(Routine.class)
          .filter(routine -> names.contains(routine.name) && reachedIds.add(routine.id))
          .forEach(reached::add);
    }
    return reached.stream().map(Routine::access).reduce(access, Access::combine);
  }

  public Routine withNames(String newName, String newReturnTableName) {
    return withSignature(newName, parameters, newReturnTableName);
  }

  public Routine withParameters(List<Parameter> newParameters) {
    return withSignature(name, newParameters, returnTableName);
  }

  private Routine withSignature(
      String newName, List<Parameter> newParameters, String newReturnTableName) {
    return new Routine(
        id,
        namespace,
        newName,
        newParameters,
        returnTypeOid,
        newReturnTableName,
        returnsSet,
        isSql,
        volatility,
        isStrict,
        isSecurityDefiner,
        settings,
        body,
        access,
        calledNames,
        returnSchemaName);
  }
}
