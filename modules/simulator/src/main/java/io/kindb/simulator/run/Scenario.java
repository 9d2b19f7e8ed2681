package io.kindb.simulator.run;

/** What a seed runs. */
public enum Scenario {
  /** Every workload, under every kind of fault. */
  FAULTS,
  /** Only contended rows and schema changes, on a healthy cluster. A race costs far less CPU. */
  RACES,
  /**
   * A short run of a few workloads, under every kind of fault and a backup. It checks only
   * restores.
   */
  BACKUP
}
