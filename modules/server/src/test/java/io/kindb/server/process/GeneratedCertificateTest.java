package io.kindb.server.process;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class GeneratedCertificateTest {
  @TempDir private Path directory;

  @ParameterizedTest
  @ValueSource(strings = {"db1.example", "Db_1", "10.0.0.1", "fd00::1"})
  void lastsUntilTheAdvertisedHostChanges(String host) throws IOException {
    String certificate = loadCertificate(host);
    assertThat(loadCertificate(host)).isEqualTo(certificate);
    assertThat(loadCertificate("db2")).isNotEqualTo(certificate);
  }

  @ParameterizedTest
  @ValueSource(strings = {"generated.crt", "generated.key"})
  void replacesAnIncompleteFile(String fileName) throws IOException {
    String certificate = loadCertificate("db1");
    Files.writeString(directory.resolve("tls", fileName), "");
    assertThat(loadCertificate("db1")).isNotEqualTo(certificate);
    assertThat(Files.getPosixFilePermissions(directory.resolve("tls/generated.key")))
        .isEqualTo(PosixFilePermissions.fromString("rw-------"));
  }

  private String loadCertificate(String host) throws IOException {
    new GeneratedCertificate(directory, host).loadContext();
    return Files.readString(directory.resolve("tls/generated.crt"));
  }
}
