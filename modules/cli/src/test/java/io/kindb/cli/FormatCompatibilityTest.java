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
import java.util.List;
import java.util.Set;
import java.util.SortedMap;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Compares the declarations of stored and sent types with the description of each format version. A
 * released description never changes, except to follow the renaming of a type or a member. Versions
 * 1 and 2 list only stored types, because no node sends them.
 */
class FormatCompatibilityTest {
  private static final Set<String> CODEC_FACTORY_NAMES =
      Set.of(RecordCodec.class.getName(), SealedCodec.class.getName(), RecordFile.class.getName());

  private static final List<Class<?>> CODED_TYPES = listCodedTypes();

  static IntStream listVersions() {
    return IntStream.rangeClosed(1, ClusterVersion.LATEST);
  }

  @ParameterizedTest
  @MethodSource("listVersions")
  void typesKeepTheirLayoutInVersion(int version) throws IOException {
    SortedMap<String, String> expected =
        FormatDescription.parseLines(Files.readAllLines(getDescriptionPath(version)));
    SortedMap<String, String> actual = FormatDescription.describeTypes(CODED_TYPES, version);
    actual.keySet().retainAll(expected.keySet());
    assertThat(FormatDescription.formatLines(actual))
        .as("version=%d allows only additions that are marked with a later @Since", version)
        .containsExactlyInAnyOrderElementsOf(FormatDescription.formatLines(expected));
  }

  @Test
  void latestDescriptionIsComplete() throws IOException {
    List<String> lines =
        FormatDescription.formatLines(
            FormatDescription.describeTypes(CODED_TYPES, ClusterVersion.LATEST));
    Path generatedPath = Files.write(Path.of("target", "latest-formats.txt"), lines);
    Path path = getDescriptionPath(ClusterVersion.LATEST);
    assertThat(path)
        .as("if its version is unreleased, copy %s to %s", generatedPath.toAbsolutePath(), path)
        .hasSameTextualContentAs(generatedPath);
  }

  private static Path getDescriptionPath(int version) {
    return Path.of("src/test/resources/formats", "version-" + version + ".txt");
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
