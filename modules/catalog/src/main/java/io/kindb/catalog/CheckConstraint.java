package io.kindb.catalog;

import io.kindb.runtime.Since;
import java.util.List;

/**
 * A CHECK constraint; {@code expression} is SQL text over the columns {@code columnIds}.
 *
 * @param semanticsVersion as {@link IndexExpressions#semanticsVersion}
 */
public record CheckConstraint(
    int id,
    String name,
    String expression,
    List<Integer> columnIds,
    boolean validated,
    ElementState state,
    @Since(4) int semanticsVersion) {}
