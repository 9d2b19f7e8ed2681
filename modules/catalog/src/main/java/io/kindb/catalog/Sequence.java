package io.kindb.catalog;

/** A sequence definition. Its counter is stored in a partition, and nodes reserve blocks of it. */
public record Sequence(
    int id,
    String name,
    DataType dataType,
    long start,
    long increment,
    long minimum,
    long maximum) {}
