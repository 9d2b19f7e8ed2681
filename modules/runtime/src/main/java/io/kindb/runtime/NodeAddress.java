package io.kindb.runtime;

/** The host and SQL port of a node. Its other ports are at fixed offsets from the SQL port. */
public record NodeAddress(String host, int port) {
  public int getPeerPort() {
    return port + 1000;
  }

  public int getAdminPort() {
    return port + 2000;
  }

  @Override
  public String toString() {
    return host + ":" + port;
  }
}
