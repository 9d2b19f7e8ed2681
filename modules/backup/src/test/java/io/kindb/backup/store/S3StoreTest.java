package io.kindb.backup.store;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.kindb.backup.archive.BackupException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.URI;
import java.util.List;
import org.junit.jupiter.api.Test;
import software.amazon.awssdk.http.urlconnection.UrlConnectionHttpClient;
import software.amazon.awssdk.regions.Region;
import software.amazon.awssdk.services.s3.S3Client;

class S3StoreTest {
  /** Any other exception would count as a defect, and restart the metadata leadership. */
  @Test
  void failingCredentialProcessIsAFailureOfTheDestination() throws Exception {
    try (var server = new ServerSocket(0, 1, InetAddress.getLoopbackAddress());
        S3Client client =
            S3Client.builder()
                .httpClientBuilder(UrlConnectionHttpClient.builder())
                .endpointOverride(URI.create("http://127.0.0.1:" + server.getLocalPort()))
                .region(Region.US_EAST_1)
                .forcePathStyle(true)
                .credentialsProvider(
                    () -> {
                      throw new IllegalStateException("the process has failed");
                    })
                .build()) {
      var store = new S3Store(client, "backups", "");
      for (Runnable call :
          List.<Runnable>of(
              () -> store.putObject("index/name", new byte[1]),
              () -> store.findObject("index/name"),
              () -> store.listNames("index"),
              () -> store.deleteTree("index"))) {
        assertThatThrownBy(call::run)
            .isInstanceOf(BackupException.class)
            .hasMessageContaining("the process has failed");
      }
    }
  }
}
