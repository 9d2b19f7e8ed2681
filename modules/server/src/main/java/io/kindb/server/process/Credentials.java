package io.kindb.server.process;

/**
 * The secrets of a cluster.
 *
 * @param password what SQL clients must prove to know
 * @param clusterSecret what nodes and administrative commands must prove to know
 */
public record Credentials(Secret password, Secret clusterSecret) {
  void reloadFiles() {
    password.reloadFile();
    clusterSecret.reloadFile();
  }
}
