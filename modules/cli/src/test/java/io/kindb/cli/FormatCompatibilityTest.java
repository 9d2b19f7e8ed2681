package io.kindb.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.tngtech.archunit.core.domain.JavaCodeUnit;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import io.kindb.control.image.RecordFile;
import io.kindb.replication.store.SealedCodec;
import io.kindb.runtime.ClusterVersion;
import io.kindb.runtime.codec.RecordCodec;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Compares the declarations of stored and sent types with the description of each format version. A
 * released description never changes, except to follow the renaming of a type or a member. Versions
 * 1 and 2 list only stored types, because no node sends them. From version 5 on, a description is a
 * directory with one file for each module.
 */
class FormatCompatibilityTest {
  private static final Set<String> CODEC_FACTORY_NAMES =
      Set.of(RecordCodec.class.getName(), SealedCodec.class.getName(), RecordFile.class.getName());

  /** Requests that a node refuses, after which their sender takes its slower path. */
  private static final Set<String> UNSERVED_TYPE_NAMES = Set.of("TermQuery", "TermQuery.Answer");

  private static final List<Class<?>> CODED_TYPES = listCodedTypes();

  static IntStream listReleasedVersions() {
    return IntStream.range(1, ClusterVersion.LATEST);
  }

  @ParameterizedTest
  @MethodSource("listReleasedVersions")
  void typesKeepTheirLayoutInVersion(int version) throws IOException {
    SortedMap<String, String> expected = FormatDescription.parseLines(readDescription(version));
    SortedMap<String, String> actual = FormatDescription.describeTypes(CODED_TYPES, version);
    expected.keySet().removeAll(UNSERVED_TYPE_NAMES);
    actual.keySet().retainAll(expected.keySet());
    assertThat(FormatDescription.formatLines(actual))
        .as("version=%d allows only additions that are marked with a later @Since", version)
        .containsExactlyInAnyOrderElementsOf(FormatDescription.formatLines(expected));
  }

  /** scripts/update-formats sets the property. */
  @Test
  void latestDescriptionIsComplete() throws IOException {
    SortedMap<String, List<String>> actual =
        FormatDescription.describeModules(CODED_TYPES, ClusterVersion.LATEST);
    Path directory = getDescriptionDirectory(ClusterVersion.LATEST);
    if (Boolean.getBoolean("kindb.updateFormats")) {
      writeModuleFiles(directory, actual);
    }
    assertThat(actual.values().stream().flatMap(List::stream))
        .as("if version=%d is unreleased, run scripts/update-formats", ClusterVersion.LATEST)
        .containsExactlyInAnyOrderElementsOf(readDescription(ClusterVersion.LATEST));
  }

  private static void writeModuleFiles(Path directory, Map<String, List<String>> linesByModule)
      throws IOException {
    for (Path file : listFiles(Files.createDirectories(directory))) {
      Files.delete(file);
    }
    for (Map.Entry<String, List<String>> module : linesByModule.entrySet()) {
      Files.write(directory.resolve(module.getKey() + ".txt"), module.getValue());
    }
  }

  private static List<String> readDescription(int version) throws IOException {
    Path directory = getDescriptionDirectory(version);
    var lines = new ArrayList<String>();
    for (Path file :
        Files.isDirectory(directory)
            ? listFiles(directory)
            : List.of(Path.of(directory + ".txt"))) {
      lines.addAll(Files.readAllLines(file));
    }
    return lines;
  }

  private static List<Path> listFiles(Path directory) throws IOException {
    try (Stream<Path> files = Files.list(directory)) {
      return files.toList();
    }
  }

  private static Path getDescriptionDirectory(int version) {
    return Path.of("src/test/resources/formats", "version-" + version);
  }

  /** Returns the class literals in the code that creates codecs. */
  private static List<Class<?>> listCodedTypes() {
    return new ClassFileImporter()
            .withImportOption(ImportOption.Predefined.DO_NOT_INCLUDE_TESTS)
            .importPackages("io.kindb")
            .stream()
            .flatMap(type -> type.getCodeUnits().stream())
            .filter(FormatCompatibilityTest::createsCodec)
            .flatMap(unit -> unit.getReferencedClassObjects().stream())
            .<Class<?>>map(literal -> literal.getValue().reflect())
            .toList();
  }

  private static boolean createsCodec(JavaCodeUnit unit) {
    return unit.getCallsFromSelf().stream()
        .anyMatch(call -> CODEC_FACTORY_NAMES.contains(call.getTargetOwner().getName()));
  }
}
