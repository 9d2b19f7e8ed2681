package io.kindb.backup.store;

import io.kindb.backup.archive.BackupException;
import io.kindb.backup.archive.ObjectStore;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import software.amazon.awssdk.auth.credentials.AwsCredentialsProviderChain;
import software.amazon.awssdk.auth.credentials.EnvironmentVariableCredentialsProvider;
import software.amazon.awssdk.auth.credentials.ProfileCredentialsProvider;
import software.amazon.awssdk.core.checksums.RequestChecksumCalculation;
import software.amazon.awssdk.core.sync.RequestBody;
import software.amazon.awssdk.http.urlconnection.UrlConnectionHttpClient;
import software.amazon.awssdk.regions.Region;
import software.amazon.awssdk.regions.providers.AwsProfileRegionProvider;
import software.amazon.awssdk.regions.providers.AwsRegionProviderChain;
import software.amazon.awssdk.regions.providers.SystemSettingsRegionProvider;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.model.CommonPrefix;
import software.amazon.awssdk.services.s3.model.NoSuchKeyException;
import software.amazon.awssdk.services.s3.model.S3Object;

/** The objects of {@code bucket} below {@code prefix}, which is empty or ends with a slash. */
record S3Store(S3Client client, String bucket, String prefix) implements ObjectStore {
  private static final Duration CALL_TIMEOUT = Duration.ofMinutes(2);

  /**
   * Takes the endpoint, the region and the credentials from the environment, or else from the AWS
   * profile. The SDK's default providers would also ask the instance metadata service, which nobody
   * has configured.
   */
  static S3Store open(String bucket, String prefix) {
    try {
      // Other servers than Amazon's have no host name for each bucket, and few have its trailing
      // checksums.
      S3Client client =
          S3Client.builder()
              .credentialsProvider(
                  AwsCredentialsProviderChain.of(
                      EnvironmentVariableCredentialsProvider.create(),
                      ProfileCredentialsProvider.create()))
              .region(
                  new AwsRegionProviderChain(
                          new SystemSettingsRegionProvider(),
                          new AwsProfileRegionProvider(),
                          S3Store::getDefaultRegion)
                      .getRegion())
              .httpClientBuilder(UrlConnectionHttpClient.builder())
              .forcePathStyle(true)
              .requestChecksumCalculation(RequestChecksumCalculation.WHEN_REQUIRED)
              .overrideConfiguration(configuration -> configuration.apiCallTimeout(CALL_TIMEOUT))
              .build();
      return new S3Store(client, bucket, prefix);
    } catch (RuntimeException exception) {
      throw new BackupException("cannot configure the S3 client: %s", exception.getMessage());
    }
  }

  @Override
  public void putObject(String name, byte[] content) {
    callServer(
        "write",
        name,
        () ->
            client.putObject(
                request -> request.bucket(bucket).key(prefix + name),
                RequestBody.fromBytes(content)));
  }

  @Override
  public byte @Nullable [] findObject(String name) {
    return callServer(
            "read",
            name,
            () -> {
              try {
                return Optional.of(
                    client
                        .getObjectAsBytes(request -> request.bucket(bucket).key(prefix + name))
                        .asByteArrayUnsafe());
              } catch (NoSuchKeyException _) {
                return Optional.<byte[]>empty();
              }
            })
        .orElse(null);
  }

  @Override
  public List<String> listNames(String directory) {
    String directoryKey = prefix + directory + "/";
    return callServer(
        "list",
        directory,
        () ->
            client
                .listObjectsV2Paginator(
                    request -> request.bucket(bucket).prefix(directoryKey).delimiter("/"))
                .stream()
                .flatMap(
                    page ->
                        Stream.concat(
                            page.contents().stream().map(S3Object::key),
                            page.commonPrefixes().stream().map(CommonPrefix::prefix)))
                .map(key -> key.substring(directoryKey.length()).replace("/", ""))
                .sorted()
                .toList());
  }

  @Override
  public void deleteTree(String name) {
    String treeKey = prefix + name;
    List<String> keys =
        callServer(
            "list",
            name,
            () ->
                client
                    .listObjectsV2Paginator(request -> request.bucket(bucket).prefix(treeKey))
                    .contents()
                    .stream()
                    .map(S3Object::key)
                    .filter(key -> key.equals(treeKey) || key.startsWith(treeKey + "/"))
                    .toList());
    keys.forEach(
        key ->
            callServer(
                "delete",
                name,
                () -> client.deleteObject(request -> request.bucket(bucket).key(key))));
  }

  private static Region getDefaultRegion() {
    return Region.of(System.getenv().getOrDefault("AWS_DEFAULT_REGION", Region.US_EAST_1.id()));
  }

  /** The SDK does not wrap every failure: a {@code credential_process} gives other classes. */
  private <T> T callServer(String verb, String name, Supplier<T> call) {
    try {
      return call.get();
    } catch (RuntimeException exception) {
      throw new BackupException(
          "cannot %s s3://%s/%s%s: %s", verb, bucket, prefix, name, exception.getMessage());
    }
  }
}
