package io.kindb.sql.bind;

import io.kindb.sql.copy.CopyFormat;
import io.kindb.sql.logical.Command;
import io.kindb.sql.logical.LogicalPlan;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A statement whose names and types are resolved. Its {@link BindContext} has its slots and
 * subplans.
 *
 * @param columns null if the rows are only counted
 * @param copyFormat non-null for COPY TO
 */
public record BoundStatement(
    Command command,
    LogicalPlan root,
    @Nullable List<OutputColumn> columns,
    @Nullable CopyFormat copyFormat) {}
