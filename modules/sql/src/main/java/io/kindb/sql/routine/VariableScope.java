package io.kindb.sql.routine;

import io.kindb.catalog.SqlException;
import io.kindb.catalog.SqlState;
import io.kindb.sql.ast.Procedure;
import io.kindb.sql.bind.Variables;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The variables of one block or loop, and through it those of the enclosing ones. */
public final class VariableScope {
  private final @Nullable VariableScope parent;
  private final @Nullable String label;
  private final Procedure.Conflict conflict;
  private final Map<String, Variable> variablesByName = new LinkedHashMap<>();

  VariableScope(@Nullable String label, Procedure.Conflict conflict) {
    this(null, label, conflict);
  }

  private VariableScope(
      @Nullable VariableScope parent, @Nullable String label, Procedure.Conflict conflict) {
    this.parent = parent;
    this.label = label;
    this.conflict = conflict;
  }

  VariableScope openChild(@Nullable String childLabel) {
    return new VariableScope(this, childLabel, conflict);
  }

  Procedure.Conflict getConflict() {
    return conflict;
  }

  Variable addVariable(Variable variable) {
    addAlias(variable.name, variable);
    return variable;
  }

  void addAlias(String name, Variable variable) {
    variablesByName.put(name, variable);
  }

  /** Makes the transition tables of {@code trigger}, a function's outermost scope, visible here. */
  void addTransitionTables(VariableScope trigger) {
    trigger.variablesByName.values().stream()
        .filter(variable -> variable.name.startsWith(Variables.TRANSITION_KEY_PREFIX))
        .forEach(this::addVariable);
  }

  /** Searches only the scopes that have {@code scopeLabel}, unless that is null. */
  @Nullable Variable findVariable(@Nullable String scopeLabel, String name) {
    for (VariableScope scope = this; scope != null; scope = scope.parent) {
      Variable variable =
          scopeLabel == null || scopeLabel.equals(scope.label)
              ? scope.variablesByName.get(name)
              : null;
      if (variable != null) {
        return variable;
      }
    }
    return null;
  }

  /** Returns the variable whose array is {@code fields}, or null. */
  @Nullable Variable findHolder(@Nullable Object[] fields) {
    for (VariableScope scope = this; scope != null; scope = scope.parent) {
      for (Variable variable : scope.variablesByName.values()) {
        if (Objects.equals(variable.getValue(), fields)) {
          return variable;
        }
      }
    }
    return null;
  }

  Variable getVariable(@Nullable String scopeLabel, String name) {
    Variable variable = findVariable(scopeLabel, name);
    if (variable == null) {
      throw new SqlException(
          SqlState.SYNTAX_ERROR,
          "\"%s\" is not a known variable"
              .formatted(scopeLabel == null ? name : scopeLabel + "." + name));
    }
    return variable;
  }
}
