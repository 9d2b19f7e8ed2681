package io.kindb.catalog;

import java.util.List;

/** A CHECK constraint; {@code expression} is SQL text over the columns {@code columnIds}. */
public record CheckConstraint(
    int id,
    String name,
    String expression,
    List<Integer> columnIds,
    boolean validated,
    ElementState state) {}
