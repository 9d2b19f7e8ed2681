package io.kindb.sql.session;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** Describes a portal. {@code columns} is null if its statement returns no rows. */
public record PortalDescription(@Nullable List<ResultColumn> columns, short[] resultFormats) {}
