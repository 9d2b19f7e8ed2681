package io.kindb.bench.model;

import static io.kindb.bench.model.WriteOutcome.APPLIED;
import static io.kindb.bench.model.WriteOutcome.CASCADE_PENDING;
import static io.kindb.bench.model.WriteOutcome.FOREIGN_KEY_VIOLATION;
import static io.kindb.bench.model.WriteOutcome.ROW_MISSING;
import static io.kindb.bench.model.WriteOutcome.UNKNOWN_AND_ROW_MISSING;
import static org.assertj.core.api.Assertions.assertThat;

import io.kindb.bench.schema.Row;
import io.kindb.bench.schema.Share;
import io.kindb.bench.schema.Table;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Scripted interleavings: the model accepts each legal result of a race and rejects the others. */
class WorkspaceModelTest {
  private static final Row WORKSPACE = new Row(Table.WORKSPACES, 1, Row.NONE, Row.NONE, 0);
  private static final Row USER = new Row(Table.USERS, 2, 1, Row.NONE, 0);
  private static final Row PROJECT = new Row(Table.PROJECTS, 3, 1, Row.NONE, 0);
  private static final Row OTHER_PROJECT = new Row(Table.PROJECTS, 4, 1, Row.NONE, 0);
  private static final Row TASK = new Row(Table.TASKS, 5, 3, 2, 0);
  private static final Row COMMENT = new Row(Table.COMMENTS, 6, 5, 2, 0);
  private static final Row NEW_COMMENT = new Row(Table.COMMENTS, 7, 5, 2, 0);
  private static final Operation.Update MOVE =
      new Operation.Update(TASK, TASK.createRevision(4, 2));

  private final ViolationLog violations = new ViolationLog();
  private final RowStore rows = new RowStore();
  private WorkspaceModel workspace;

  @BeforeEach
  void createWorkspace() {
    List.of(WORKSPACE, USER, PROJECT, OTHER_PROJECT, TASK, COMMENT).forEach(rows::appendRow);
    workspace = new Model(Share.ALL, List.of(rows), violations).getWorkspace(0);
  }

  @Test
  void staleReadIsAViolation() {
    Row updated = TASK.createRevision(3, 2);
    finishWrite(beginRequest(new Operation.Update(TASK, updated)), APPLIED);

    readByKey(updated, TASK);

    assertThat(violations.getCount()).isOne();
  }

  @Test
  void readDuringAnUpdateSeesEitherVersionButNoOther() {
    beginRequest(MOVE);

    readByKey(TASK, TASK);
    readByKey(TASK, MOVE.row());
    assertThat(violations.getDescriptions()).isEmpty();

    readByKey(TASK, TASK.clearReference());
    readByKey(TASK);
    assertThat(violations.getCount()).isEqualTo(2);
  }

  @Test
  void pendingDeleteRowMayBeReadableButTheDeletedRowMayNot() {
    finishWrite(beginDelete(PROJECT), CASCADE_PENDING);

    readByKey(COMMENT, COMMENT);
    readByKey(COMMENT);
    readByKey(PROJECT);
    assertThat(violations.getDescriptions()).isEmpty();

    readByKey(PROJECT, PROJECT);
    assertThat(violations.getCount()).isOne();
  }

  @Test
  void deletedUserIsNulledWhenItsCascadeCompletes() {
    Request delete = beginDelete(USER);
    finishWrite(delete, CASCADE_PENDING);
    readByKey(TASK, TASK);
    readByKey(TASK, TASK.clearReference());

    workspace.finishCascade(delete);

    assertThat(violations.getDescriptions()).isEmpty();
    assertThat(rows.findRow(TASK.id())).isEqualTo(TASK.clearReference());
  }

  @Test
  void listMayIncludeAConcurrentInsertButNotOmitAnOlderRow() {
    beginRequest(new Operation.Insert(NEW_COMMENT));
    var list = new Operation.ListSiblings(COMMENT, List.of(COMMENT));

    workspace.finishRead(beginRequest(list), list, List.of(NEW_COMMENT, COMMENT));
    assertThat(violations.getDescriptions()).isEmpty();

    workspace.finishRead(beginRequest(list), list, List.of(NEW_COMMENT));
    workspace.finishRead(beginRequest(list), list, List.of(COMMENT, NEW_COMMENT));
    assertThat(violations.getCount()).isEqualTo(2);
  }

  @Test
  void insertThatRacesWithACascadeIsRemovedWithIt() {
    Request insert = beginRequest(new Operation.Insert(NEW_COMMENT));
    finishWrite(beginDelete(PROJECT), APPLIED);
    finishWrite(insert, APPLIED);

    assertThat(violations.getDescriptions()).isEmpty();
    assertThat(rows.findRow(NEW_COMMENT.id())).isNull();
  }

  @Test
  void insertUnderAnAcknowledgedDeleteMustFail() {
    finishWrite(beginDelete(TASK), CASCADE_PENDING);

    finishWrite(beginRequest(new Operation.Insert(NEW_COMMENT)), FOREIGN_KEY_VIOLATION);
    assertThat(violations.getDescriptions()).isEmpty();

    finishWrite(beginRequest(new Operation.Insert(NEW_COMMENT)), APPLIED);
    assertThat(violations.getCount()).isOne();
  }

  @Test
  void refusalsAndMissingRowsNeedACause() {
    finishWrite(beginRequest(new Operation.Insert(NEW_COMMENT)), FOREIGN_KEY_VIOLATION);
    finishWrite(beginRequest(MOVE), ROW_MISSING);
    finishWrite(beginDelete(WORKSPACE), FOREIGN_KEY_VIOLATION);

    assertThat(violations.getCount()).isEqualTo(3);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void restrictedDeleteAndInsertCannotBothSucceed(boolean deleteRespondsFirst) {
    Request insert =
        beginRequest(new Operation.Insert(new Row(Table.HOLDS, 7, TASK.id(), Row.NONE, 0)));
    Request delete = beginDelete(WORKSPACE);

    finishWrite(deleteRespondsFirst ? delete : insert, APPLIED);
    finishWrite(deleteRespondsFirst ? insert : delete, APPLIED);

    assertThat(violations.getCount()).isPositive();
  }

  @Test
  void taskThatMovedOutSurvivesEvenIfTheDeleteRespondsFirst() {
    Request move = beginRequest(MOVE);
    finishWrite(beginDelete(PROJECT), APPLIED);
    finishWrite(move, APPLIED);

    assertThat(violations.getDescriptions()).isEmpty();
    assertThat(rows.findRow(PROJECT.id())).isNull();
    assertThat(rows.findRow(COMMENT.id())).isEqualTo(COMMENT);
  }

  @Test
  void pendingDeleteTaskCannotEscape() {
    finishWrite(beginDelete(PROJECT), CASCADE_PENDING);
    finishWrite(beginRequest(MOVE), APPLIED);

    assertThat(violations.getCount()).isOne();
  }

  @Test
  void taskThatVanishedDuringAnUnknownMoveWentWithItsDestination() {
    Request move = beginRequest(MOVE);
    finishWrite(beginDelete(OTHER_PROJECT), APPLIED);
    finishWrite(move, UNKNOWN_AND_ROW_MISSING);

    assertThat(violations.getDescriptions()).isEmpty();
    assertThat(rows.findRow(TASK.id())).isNull();
  }

  @Test
  void rowHasOneUnfinishedWrite() {
    beginRequest(MOVE);

    assertThat(beginDelete(TASK)).isNull();
    assertThat(beginDelete(COMMENT)).isNotNull();
  }

  private Request beginRequest(Operation operation) {
    return workspace.beginRequest(_ -> operation);
  }

  private Request beginDelete(Row row) {
    return beginRequest(new Operation.Delete(row, false));
  }

  private void finishWrite(Request request, WriteOutcome outcome) {
    workspace.finishWrite(request, (Operation.Write) request.getOperation(), outcome);
  }

  private void readByKey(Row expected, Row... actualRows) {
    var read = new Operation.ReadByKey(expected);
    workspace.finishRead(beginRequest(read), read, List.of(actualRows));
  }
}
