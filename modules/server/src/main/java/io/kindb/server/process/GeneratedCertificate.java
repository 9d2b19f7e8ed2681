package io.kindb.server.process;

import io.netty.handler.ssl.SslContext;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.security.GeneralSecurityException;
import java.util.Collection;
import java.util.List;
import org.bouncycastle.util.io.pem.PemObject;
import org.bouncycastle.util.io.pem.PemWriter;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A node's self-signed certificate. Clients may pin it, so it has no expiry, and is replaced only
 * if it is unusable or does not name the advertised host.
 */
final class GeneratedCertificate {
  static final String DIRECTORY_NAME = "tls";

  private static final Logger LOGGER = LoggerFactory.getLogger(GeneratedCertificate.class);

  private final Path directory;
  private final TlsFiles files;
  private final String host;

  GeneratedCertificate(Path dataDirectory, String advertisedHost) {
    directory = dataDirectory.resolve(DIRECTORY_NAME);
    files = new TlsFiles(directory.resolve("generated.crt"), directory.resolve("generated.key"));
    host = SelfSignedCertificate.normalizeHost(advertisedHost);
  }

  SslContext loadContext() {
    if (Files.exists(files.certificateChain())) {
      try {
        SslContext context = files.createContext();
        Collection<List<?>> names = files.readCertificate().getSubjectAlternativeNames();
        if (names != null && names.stream().anyMatch(name -> name.contains(host))) {
          return context;
        }
      } catch (IOException | GeneralSecurityException | IllegalArgumentException exception) {
        LOGGER.warn(
            "replacing the unusable certificate in {}: {}", directory, exception.getMessage());
      }
    }
    generateFiles();
    LOGGER.info("generated the self-signed certificate {} for {}", files.certificateChain(), host);
    return files.createContext();
  }

  private void generateFiles() {
    try {
      SelfSignedCertificate generated = SelfSignedCertificate.generate(host);
      Files.createDirectories(directory);
      writePemFile(
          files.privateKey(),
          "rw-------",
          new PemObject("PRIVATE KEY", generated.key().getEncoded()));
      writePemFile(
          files.certificateChain(),
          "rw-r--r--",
          new PemObject("CERTIFICATE", generated.certificate().getEncoded()));
    } catch (IOException exception) {
      throw new UncheckedIOException(
          "cannot write a certificate to %s: %s".formatted(directory, exception), exception);
    } catch (GeneralSecurityException exception) {
      throw new IllegalStateException("cannot encode the certificate for host=" + host, exception);
    }
  }

  private static void writePemFile(Path file, String permissions, PemObject content)
      throws IOException {
    Files.deleteIfExists(file);
    Files.createFile(
        file, PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString(permissions)));
    try (var writer = new PemWriter(Files.newBufferedWriter(file, StandardOpenOption.SYNC))) {
      writer.writeObject(content);
    }
  }
}
