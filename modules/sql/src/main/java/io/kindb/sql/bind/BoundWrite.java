package io.kindb.sql.bind;

import io.kindb.sql.logical.LogicalPlan;

/** A plan that writes and emits the affected rows, with the names that RETURNING can use. */
record BoundWrite(LogicalPlan root, Scope scope) {}
