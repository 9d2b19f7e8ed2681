package io.kindb.control.metadata;

import static org.assertj.core.api.Assertions.assertThat;

import io.kindb.catalog.Catalog;
import io.kindb.catalog.Index;
import io.kindb.catalog.SqlException;
import io.kindb.catalog.SqlState;
import io.kindb.catalog.Table;
import io.kindb.control.CatalogEditor;
import io.kindb.control.ClusterSettings;
import io.kindb.control.image.ClusterImage;
import io.kindb.control.image.NodeDescriptor;
import io.kindb.control.plan.SchemaChangePlanner;
import io.kindb.partition.protocol.TransactionId;
import io.kindb.runtime.ClusterVersion;
import io.kindb.runtime.Codec;
import io.kindb.runtime.NodeAddress;
import io.kindb.runtime.codec.RecordCodec;
import java.util.List;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class MetadataStateTest {
  private static final JobError ERROR =
      JobError.of(new SqlException(SqlState.QUERY_CANCELED, "cancelled"));

  private MetadataState state =
      new MetadataState(
          ClusterImage.createFoundingImage(
              7,
              List.of(
                  new NodeDescriptor(1, new NodeAddress("host", 1), "", 1, ClusterVersion.LATEST)),
              4,
              ClusterSettings.DEFAULT),
          null,
          List.of());

  @BeforeEach
  void createTable() {
    applyCommand(createStart(editor -> editor.createTable("t", "id", "a")));
    completeJob();
  }

  @Test
  void duplicateCommandsPublishNoExtraVersion() {
    MetadataCommand start = createIndexStart();
    applyCommand(start);
    applyCommand(start);
    applyCommand(new MetadataCommand.CompleteStep(3));
    applyCommand(new MetadataCommand.CompleteStep(3));
    assertThat(state.getCatalogVersion()).isEqualTo(4);
    completeJob();
    applyCommand(start);
    assertThat(state.job()).isNull();
    assertThat(state.getCatalogVersion()).isEqualTo(5);
  }

  @Test
  void secondJobDoesNotStartOnAVersionThatIsStillRollingOut() {
    applyCommand(createStart(editor -> editor.createTable("first", "id")));
    applyCommand(createStart(editor -> editor.createTable("second", "id")));
    completeJob();
    assertThat(state.image().catalog().tables())
        .extracting(Table::name)
        .containsExactly("t", "first");
  }

  @Test
  void failedJobTurnsBackOnlyAfterItsVersionIsRolledOut() {
    Catalog base = state.image().catalog();
    applyCommand(createIndexStart());
    applyCommand(new MetadataCommand.CompleteStep(3));
    applyCommand(new MetadataCommand.FailJob(3, ERROR));
    assertThat(state.getCatalogVersion()).isEqualTo(4);
    applyCommand(new MetadataCommand.CompleteStep(4));
    applyCommand(new MetadataCommand.CompleteStep(5));
    assertThat(state.job().droppedRelationIds()).containsExactly(base.nextId());
    completeJob();
    assertThat(state.image().catalog().tables()).isEqualTo(base.tables());
    assertThat(state.findResult(3).error()).isEqualTo(ERROR);
  }

  @Test
  void publishedChangeCannotBeCancelled() {
    applyCommand(createIndexStart());
    applyCommand(new MetadataCommand.CompleteStep(3));
    applyCommand(new MetadataCommand.CompleteStep(4));
    applyCommand(new MetadataCommand.FailJob(3, ERROR));
    completeJob();
    assertThat(state.findResult(3).error()).isNull();
  }

  private MetadataCommand createIndexStart() {
    return createStart(editor -> editor.addIndex("t", "i", Index.Kind.SECONDARY, "a"));
  }

  private MetadataCommand createStart(UnaryOperator<CatalogEditor> edit) {
    Catalog base = state.image().catalog();
    return new MetadataCommand.StartJob(
        new JobHeader(base.version() + 1, new TransactionId(base.version(), 1), "DDL"),
        SchemaChangePlanner.planChange(base, edit.apply(new CatalogEditor(base)).toChange()));
  }

  private void completeJob() {
    while (state.job() != null) {
      applyCommand(new MetadataCommand.CompleteStep(state.getCatalogVersion()));
    }
  }

  /** Passes the state through its stored form, as a checkpoint after every command would. */
  private void applyCommand(MetadataCommand command) {
    Codec<MetadataState> codec = RecordCodec.create(MetadataState.class);
    state = codec.decode(codec.encode(state.applyCommand(command).state()));
  }
}
