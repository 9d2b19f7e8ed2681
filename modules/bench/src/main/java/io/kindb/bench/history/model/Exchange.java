package io.kindb.bench.history.model;

/** A request and its response. */
public record Exchange(FamilyRequest request, Response response) {}
