package io.kindb.backup.store;

import io.kindb.backup.archive.BackupException;
import io.kindb.backup.archive.ObjectStore;
import java.nio.file.Path;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Opens {@code file:///DIRECTORY} and {@code s3://BUCKET/PREFIX}, each once. Thread-safe. */
public final class ObjectStores implements ObjectStore.Factory {
  private static final String FILE_SCHEME = "file://";

  /** It excludes a user and a query, so no URL that is stored or printed has credentials. */
  private static final Pattern S3_URL = Pattern.compile("s3://([\\w.-]+)((?:/[^/?#]+)*)/?");

  private final Map<String, ObjectStore> storesByUrl = new ConcurrentHashMap<>();

  /**
   * Returns the one spelling of {@code url}, or throws {@link BackupException} if it is invalid.
   */
  public static String normalizeUrl(String url) {
    if (url.startsWith(FILE_SCHEME + "/")) {
      return FILE_SCHEME + Path.of(url.substring(FILE_SCHEME.length())).normalize();
    }
    Matcher s3Url = matchS3Url(url);
    return "s3://" + s3Url.group(1) + s3Url.group(2);
  }

  @Override
  public ObjectStore openStore(String url) {
    return storesByUrl.computeIfAbsent(url, ObjectStores::createStore);
  }

  private static ObjectStore createStore(String url) {
    if (url.startsWith(FILE_SCHEME + "/")) {
      return new DirectoryStore(Path.of(url.substring(FILE_SCHEME.length())));
    }
    Matcher s3Url = matchS3Url(url);
    return S3Store.open(s3Url.group(1), (s3Url.group(2) + "/").substring(1));
  }

  private static Matcher matchS3Url(String url) {
    Matcher s3Url = S3_URL.matcher(url);
    if (!s3Url.matches()) {
      throw new BackupException(
          "the URL of a backup must be file:///DIRECTORY or s3://BUCKET/PREFIX");
    }
    return s3Url;
  }
}
