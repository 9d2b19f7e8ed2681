package io.kindb.server.process;

/**
 * The secrets of a cluster.
 *
 * @param password what SQL clients must prove to know
 * @param clusterSecret what nodes and administrative commands must prove to know
 */
public record Credentials(Secret password, Secret clusterSecret) {
  /** Returns whether both secrets are set, as they must be on any address but loopback. */
  public boolean isComplete() {
    return password.isSet() && clusterSecret.isSet();
  }

  void reloadFiles() {
    password.reloadFile();
    clusterSecret.reloadFile();
  }
}
