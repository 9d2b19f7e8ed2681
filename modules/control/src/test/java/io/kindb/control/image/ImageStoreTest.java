package io.kindb.control.image;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.kindb.catalog.Catalog;
import io.kindb.catalog.SchemaRegistry;
import io.kindb.control.CatalogEditor;
import io.kindb.control.ClusterSettings;
import io.kindb.control.plan.CatalogDelta;
import io.kindb.runtime.ClusterVersion;
import io.kindb.simulator.runtime.SimulatedNode;
import io.kindb.simulator.runtime.Simulation;
import java.nio.file.AccessDeniedException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ImageStoreTest {
  private final Simulation simulation = new Simulation(1);
  private final SimulatedNode machine = simulation.addNode(1);
  private final ClusterImage foundingImage =
      ClusterImage.createFoundingImage(
          7,
          List.of(new NodeDescriptor(1, machine.getAddress(), "", 1, ClusterVersion.LATEST)),
          4,
          ClusterSettings.DEFAULT);
  private final ImageStore source = createStore(simulation.addNode(1));
  private final ImageStore store = createStore(machine);

  @Test
  void lateDuplicatedAndReorderedUpdatesOnlyMoveForwards() {
    var updates = new ArrayList<ImageUpdate>();
    for (int count = 0; count < 50; count++) {
      createTable();
      updates.add(
          source.createUpdate(simulation.getRandom().nextLong(source.getImage().revision())));
    }
    updates.addAll(List.copyOf(updates));
    Collections.shuffle(updates, simulation.getRandom());
    long version = 1;
    for (ImageUpdate update : updates) {
      store.applyUpdate(update);
      Catalog catalog = store.getSchemas().findLatestSchema().getCatalog();
      assertThat(catalog.version())
          .isGreaterThanOrEqualTo(version)
          .isEqualTo(store.getImage().revision());
      assertThat(catalog.tables()).hasSize((int) catalog.version() - 1);
      version = catalog.version();
      assertThat(version == 1 || store.getSchemas().findSchema(version - 1) != null).isTrue();
    }
    store.applyUpdate(source.createUpdate(store.getImage().revision()));
    assertThat(store.getImage()).isEqualTo(source.getImage());
  }

  @Test
  void historyOfLargeChangesIsShort() {
    IntStream.range(0, 3).forEach(index -> createTable("t".repeat(200_000) + index));
    assertThat(source.createUpdate(1)).isInstanceOf(ImageUpdate.Snapshot.class);
    assertThat(source.createUpdate(2)).isInstanceOf(ImageUpdate.Deltas.class);
  }

  @Test
  void nodeBeyondTheHistoryGetsTheWholeImage() {
    IntStream.range(0, 300).forEach(_ -> createTable());
    assertThat(source.createUpdate(1)).isInstanceOf(ImageUpdate.Snapshot.class);
    assertThat(source.createUpdate(299))
        .isInstanceOfSatisfying(
            ImageUpdate.Deltas.class, update -> assertThat(update.deltas()).hasSize(2));
  }

  @Test
  void imageSurvivesPowerLoss() {
    createTable();
    store.applyUpdate(source.createUpdate(1));
    simulation.runFor(1_000);
    machine.crash();
    assertThat(new ImageStore(machine.start(), new SchemaRegistry()).getImage())
        .isEqualTo(source.getImage());
  }

  @Test
  void failedFlushStopsTheNode() {
    createTable();
    store.applyUpdate(source.createUpdate(1));
    simulation.await(store.flushImage());
    machine.failFileReplacements();
    // Within the write interval, only the flush writes the next image.
    createTable();
    store.applyUpdate(source.createUpdate(2));

    store.flushImage();

    assertThatThrownBy(() -> simulation.runFor(5_000))
        .hasRootCauseInstanceOf(AccessDeniedException.class);
  }

  @Test
  void corruptImageIsDiscardedButThePeerAddressesRemain() {
    machine.crash();
    byte[] content = machine.getDisk().readFile("control/image");
    content[content.length / 2] ^= 1;
    machine.getDisk().replaceFile("control/image", content);
    var restarted = new ImageStore(machine.start(), new SchemaRegistry());
    assertThat(restarted.findImage()).isNull();
    assertThat(restarted.readPeerAddresses()).containsExactly(machine.getAddress());
  }

  private ImageStore createStore(SimulatedNode node) {
    var newStore = new ImageStore(node.start(), new SchemaRegistry());
    simulation.await(newStore.installFirstImage(foundingImage));
    return newStore;
  }

  private void createTable() {
    createTable("t" + source.getImage().revision());
  }

  private void createTable(String name) {
    ClusterImage image = source.getImage();
    Catalog target = new CatalogEditor(image.catalog()).createTable(name, "id").toChange().target();
    var delta =
        new ImageDelta.CatalogChange(
            CatalogDelta.compute(image.catalog(), target), false, List.of());
    source.applyUpdate(new ImageUpdate.Deltas(image.revision(), List.of(delta)));
  }
}
