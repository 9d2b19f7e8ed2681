package io.kindb.catalog;

/** An element without stored keys. It needs no states, so one version adds, changes or drops it. */
public sealed interface CatalogObject
    permits Routine,
        Role,
        EnumType,
        DatabaseEntry,
        NamespaceEntry,
        CopyMark,
        DatabaseLock,
        Publication,
        View,
        Domain,
        Comment {
  int id();

  String name();
}
