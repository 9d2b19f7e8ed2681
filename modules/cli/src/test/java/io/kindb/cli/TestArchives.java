package io.kindb.cli;

import com.github.luben.zstd.Zstd;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.stream.Stream;

/** Inspects a backup in a directory. */
final class TestArchives {
  private TestArchives() {}

  /** Returns the decompressed bytes of all objects, with a character for each. */
  static String readContent(Path directory) throws IOException {
    var content = new StringBuilder();
    try (Stream<Path> files = Files.walk(directory)) {
      for (Path file : files.filter(Files::isRegularFile).toList()) {
        byte[] object = Files.readAllBytes(file);
        byte[] frame = Arrays.copyOf(object, object.length - Integer.BYTES);
        content.append(new String(Zstd.decompress(frame), StandardCharsets.ISO_8859_1));
      }
    }
    return content.toString();
  }
}
