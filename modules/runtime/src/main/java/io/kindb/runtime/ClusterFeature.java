package io.kindb.runtime;

/**
 * A behavior that needs the support of every member, with the {@link ClusterVersion} that added it.
 * Code tests a feature, and never compares version numbers. The constants are in alphabetical
 * order. Those up to {@link ClusterVersion#OLDEST} are always active, and only interpret stored
 * data.
 */
public enum ClusterFeature {
  /** The catalog stores comments. */
  COMMENTS(7),

  /** An advisory lock belongs to its database. */
  DATABASE_ADVISORY_LOCKS(7),

  /** Frames carry {@link Echoes}, by which a gateway confirms the leaders of its reads. */
  ECHOES(7),

  /** The cluster's settings can turn on read leases. */
  READ_LEASES(7),

  /** A full metadata log keeps the catalog versions of its oldest commands, and so its holds. */
  CATALOG_HISTORY(6),

  /** A default can name an enum that is not the type of its column. */
  ENUM_DEFAULTS(7),

  /** An index can be that of an EXCLUDE constraint. */
  EXCLUSION_CONSTRAINTS(7),

  /** A stored expression can use the functions and the syntax that release 0.6.0 added. */
  EXPRESSIONS_OF_VERSION_7(7),

  /**
   * No node backfills a column without a table lock, so writers need not wait for staged columns.
   */
  LOCKED_BACKFILLS(7),

  /** An event loop answers for all partitions that it leads. Until then, each is asked alone. */
  LOOP_SCANS(7),

  /** A barrier covers key ranges. Until then, a contended statement takes a global snapshot. */
  RANGE_BARRIERS(7),

  /** A leader reports the tables and indexes that make its partition larger than the others. */
  RELATION_EXCESSES(7),

  /** A store that cannot prove that it is current does not vote until it has rejoined. */
  RESTART_RULE(5),

  /** A commit logs each statement's changes of its published rows, besides its net effect. */
  ROW_EVENTS(6),

  /** Outcomes that no client waits for travel in batches without a response. */
  OUTCOME_BATCHES(7),

  /** The image lists gateways, which have no replicas. */
  GATEWAYS(7),

  /** A sequence can begin at another value than its start. */
  SEQUENCE_RESTARTS(7),

  /** A trigger can fire for each statement or for TRUNCATE, and can have transition tables. */
  STATEMENT_TRIGGERS(7),

  /** Prepares and global barriers name their tables, and a barrier delays no other commits. */
  TABLE_SCOPES(7),

  /** An enum, a domain or a function's row type can be in any schema. */
  TYPES_IN_SCHEMAS(7),

  /** Every store has had a boot that created the marker of its WAL's end. */
  WAL_END_MARKER(4);

  private final int version;

  ClusterFeature(int version) {
    this.version = version;
  }

  /**
   * For a version that is part of replicated or stored state. Other code calls {@link
   * ClusterVersion#isActive}.
   */
  public boolean isActiveIn(int clusterVersion) {
    return clusterVersion >= version;
  }
}
