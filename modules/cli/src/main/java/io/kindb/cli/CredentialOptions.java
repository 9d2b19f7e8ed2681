package io.kindb.cli;

import io.kindb.server.process.Credentials;
import io.kindb.server.process.Secret;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** Secrets come from files or the environment, because other users can read a command line. */
final class CredentialOptions {
  @Option(
      names = "--password-file",
      paramLabel = "FILE",
      description = "File with the client password. Default: the variable KINDB_PASSWORD.")
  @Nullable Path passwordFile;

  @Option(
      names = "--cluster-secret-file",
      paramLabel = "FILE",
      description = "File with the cluster secret. Default: the variable KINDB_CLUSTER_SECRET.")
  @Nullable Path clusterSecretFile;

  Credentials readCredentials() {
    return new Credentials(
        readSecret(passwordFile, "KINDB_PASSWORD"),
        readSecret(clusterSecretFile, "KINDB_CLUSTER_SECRET"));
  }

  private static Secret readSecret(@Nullable Path file, String variableName) {
    return file == null
        ? Secret.create(System.getenv().getOrDefault(variableName, ""))
        : Secret.readFile(file);
  }
}
