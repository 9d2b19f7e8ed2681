package io.kindb.cli;

import io.kindb.server.process.Credentials;
import io.kindb.server.process.Secret;
import io.kindb.server.process.UsageException;
import java.nio.charset.StandardCharsets;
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

  private @Nullable Credentials credentials;

  /** Reads each file only once, because it may be a pipe. */
  synchronized Credentials readCredentials() {
    if (credentials == null) {
      credentials =
          new Credentials(
              readSecret(passwordFile, "KINDB_PASSWORD"),
              readSecret(clusterSecretFile, "KINDB_CLUSTER_SECRET"));
    }
    return credentials;
  }

  private static Secret readSecret(@Nullable Path file, String variableName) {
    return file == null ? Secret.create(readVariable(variableName)) : Secret.readFile(file);
  }

  /** The JVM decodes variables in the locale's charset, with U+FFFD for what that cannot decode. */
  private static String readVariable(String name) {
    String value = System.getenv().getOrDefault(name, "");
    String charsetName = System.getProperty("sun.jnu.encoding");
    boolean isExact =
        "UTF-8".equals(charsetName)
            ? !value.contains("\uFFFD")
            : StandardCharsets.US_ASCII.newEncoder().canEncode(value);
    if (!isExact) {
      throw new UsageException(
          "%s must be ASCII, or valid UTF-8 in a UTF-8 locale; the locale's charset is %s"
              .formatted(name, charsetName));
    }
    return value;
  }
}
