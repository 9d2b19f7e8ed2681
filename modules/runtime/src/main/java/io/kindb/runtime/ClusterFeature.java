package io.kindb.runtime;

/**
 * A behavior that needs the support of every member, with the {@link ClusterVersion} that added it.
 * Code tests a feature, and never compares version numbers. The constants are in alphabetical
 * order.
 */
public enum ClusterFeature {
  /** The slices of an audit share a snapshot, and report their progress and an entry sketch. */
  AUDIT_SKETCHES(6),

  /** Other schema changes run during a long backfill or validation. */
  BACKGROUND_JOBS(5),

  /** A backup measures its age, compares the nodes' clocks, and records their steps. */
  BACKUP_CLOCK_CHECKS(6),

  /** A backup's retention can be omitted, and its stop can be cancelled or forced. */
  BACKUP_COMMAND_OPTIONS(6),

  /** Nodes tell each other whether their cluster is a copy, and a backup names its owner. */
  BACKUP_OWNERSHIP(6),

  /**
   * Commits pass a slow global barrier through an arbiter, and partitions report barriers' debt.
   */
  BARRIER_ARBITERS(6),

  /** A list of deletes omits the roots that exceed its size, which are then read in pages. */
  BOUNDED_DELETE_LISTS(6),

  /** A reader of a change log can decline a page that exceeds its size. */
  BOUNDED_LOG_PAGES(6),

  /** A full metadata log keeps the catalog versions of its oldest commands, and so its holds. */
  CATALOG_HISTORY(6),

  /** A group stores its entries with timestamps while a backup or another reader holds its log. */
  CHANGE_LOG(5),

  /** A checksum names its log entry, since a repeated request has several. */
  CHECKSUM_PROPOSAL_IDS(5),

  /** A gateway asks the nodes of a large commit for permits before it sends its prepares. */
  COMMIT_PERMITS(6),

  /** The versions around a block's decision list the elements that its publication changes. */
  COMMITTING_ELEMENTS(6),

  /** A node announces that it closes an idle connection, which is then no failure. */
  CONNECTION_RETIREMENT(5),

  /** All nodes read views and split documents alike, so those of 0.4.0 can be converted. */
  CONVERTED_DEFINITIONS(6),

  /** An import or a restore can lock its database. */
  DATABASE_LOCKS(5),

  /** A scan of entries that opens a barrier includes the prepared ones, and waits for none. */
  BARRIER_ENTRY_SCANS(5),

  /** The tombstones of a deep cascade are spilled at once, and their steps share one depth. */
  DETACHED_TOMBSTONES(5),

  /**
   * A snapshot's offer has its size, and a node reports the replicas and entries that do not fit.
   */
  DISK_RESERVATIONS(6),

  /** Heartbeats report free space, and the image has the disk state of each member. */
  DISK_REPORTS(5),

  /** Heartbeats report diverged replicas, so that a rolled-back node keeps its store. */
  DIVERGENCE_REPORTS(6),

  /** A default can name an enum that is not the type of its column. */
  ENUM_DEFAULTS(7),

  /** Columns of inet and oid, and stored calls of functions such as to_char. */
  EXPRESSION_ADDITIONS(5),

  /**
   * The leader of an index forwards the reads of the entries' rows, whose leaders answer the
   * gateway.
   */
  FORWARDED_READS(5),

  /** Heartbeats carry their sender's loop delay, round trips and progress of its start. */
  HEALTH_MEASUREMENTS(5),

  /** A leadership transfer passes the before-images that snapshots need to the next leader. */
  HISTORY_HANDOVER(5),

  /** The command of a block's batch omits the definitions that the previous rollback has. */
  INHERITED_ROLLBACKS(6),

  /** The catalog has publications, replica identities and the replication privilege. */
  LOGICAL_REPLICATION(5),

  /** An index can keep all its entries in one partition. */
  ORDERED_INDEXES(5),

  /** A gateway may confirm a leader by asking one of its followers during the read. */
  PARALLEL_CONFIRMATION(5),

  /** Nodes report the operation rate and the size of each partition that they lead. */
  PARTITION_LOADS(5),

  /** The status of a cluster includes the warnings about its placement. */
  PLACEMENT_WARNINGS(5),

  /** Nodes report the statistics of their queries, their errors and their loop delay. */
  QUERY_STATISTICS(5),

  /** A repair keeps the replicas of a dead member as learners. */
  RETAINED_LEARNERS(5),
  /** A store that cannot prove that it is current does not vote until it has rejoined. */
  RESTART_RULE(5),

  /** The image lists the recent rewrites. An older metadata log is replayed without them. */
  RECENT_REWRITES(4),

  /** Every node has TLS unless its operator disables it, so a node may refuse peers without it. */
  REQUIRED_PEER_TLS(5),

  /** A role can have settings, a connection limit and membership in pg_monitor. */
  ROLE_OPTIONS(5),

  /** A single statement rewrites a table while it accepts writes, if the primary key stays. */
  ONLINE_REWRITES(5),

  /** A delete records each cleared reference's parent, its own writes, and its time. */
  PARENT_KEYS_IN_DELETES(6),

  /** The answer to a merged scan may omit the partitions that its loop does not lead. */
  PARTIAL_MERGED_SCANS(5),

  /** A projection of rows can add the integers that its reader only sums. */
  PARTIAL_SUMS(6),

  /** A snapshot's chunks may hold files of the store instead of keys and values. */
  SNAPSHOT_FILES(5),

  /** The catalog has functions and triggers. */
  ROUTINES(5),

  /** Internal rows record whether a backfill's block or its concurrent writers use a table. */
  TABLE_CLAIMS(6),

  /** A commit logs each statement's changes of its published rows, besides its net effect. */
  ROW_EVENTS(6),

  /** A node lists the leaders of its partitions for a gateway that it has redirected. */
  LEADER_QUERIES(6),

  /** A prepare states how long a slow link needs for its transaction. */
  COMMIT_TRANSFER_TIMES(6),

  /** One call carries requests to all partitions of a node, which paces the steps among them. */
  REQUEST_BATCHES(6),

  /** A page of row changes can end before a large log entry. */
  ENTRY_LIMIT_OF_PAGES(6),

  /** Images and snapshots list the terms of compacted entries, which reveal a divergence. */
  TERM_HISTORY(5),

  /** The types and functions of text search, and GIN indexes. */
  TEXT_SEARCH(5),
  /** Cascade steps name their cascade, and the removal of a subtree has a timestamp. */
  TIMESTAMPED_SUBTREE_REMOVAL(5),

  /** Partitions retain the rows that deletes remove, so that a delete can be undone. */
  UNDO(5),

  /** A check of a domain can be NOT VALID. */
  UNVALIDATED_DOMAIN_CHECKS(6),

  /** The answers to a batch of reads carry the node's clock, and a bound of each row's vote. */
  VOTE_BOUNDS(5),

  /**
   * The catalog has views, domains, generated columns, and indexes with INCLUDE or NULLS NOT
   * DISTINCT, and DEFERRABLE UNIQUE constraints.
   */
  VIEWS_AND_DOMAINS(5),
  /** Every store has had a boot that created the marker of its WAL's end. */
  WAL_END_MARKER(4),

  /** A node runs the barriers of global snapshots for other nodes. */
  SHARED_BARRIERS(5),

  /** One commit can delete a row with all its descendants, which the gateway has listed. */
  TREE_DELETES(5),

  /** A table lock first waits for the open transaction blocks of every node. */
  WRITER_DRAIN(5),

  /** Partitions count the children of rows, and a cascade's permit has a weight. */
  WEIGHTED_CASCADE_PERMITS(5);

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
