package io.kindb.simulator.run;

/** What a seed runs. */
public enum Scenario {
  /** Every workload, under every kind of fault. */
  FAULTS,
  /**
   * {@link #FAULTS} with a backup, its restore and two slots in every seed. It has no upgrade, and
   * no disk without free bytes, which would invalidate the slots.
   */
  COMBINED,
  /** Only contended rows and schema changes, on a healthy cluster. A race costs far less CPU. */
  RACES,
  /**
   * A short run of a few workloads, under every kind of fault, with a backup and two slots. It
   * checks only restores and streams.
   */
  BACKUP,

  /** Queries of rows that change all the time, with clock steps and delayed outcomes. */
  SNAPSHOTS;

  boolean runsAllWorkloads() {
    return this == FAULTS || this == COMBINED;
  }
}
