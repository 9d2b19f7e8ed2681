package io.kindb.sql.plan;

import io.kindb.sql.execution.Operator;

/** An operator that writes and emits the affected rows, with the names that RETURNING can use. */
record WritePlan(Operator operator, Scope scope) {}
