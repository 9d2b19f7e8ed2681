package io.kindb.server.process;

/**
 * The secrets of a cluster. Each is empty if it is not set.
 *
 * @param password what SQL clients must prove to know
 * @param clusterSecret what nodes and administrative commands must prove to know
 */
public record Credentials(String password, String clusterSecret) {
  @Override
  public String toString() {
    return "Credentials[hidden]";
  }
}
