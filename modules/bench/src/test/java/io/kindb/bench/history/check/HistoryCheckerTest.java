package io.kindb.bench.history.check;

import static io.kindb.bench.history.model.RowGroup.ACCOUNT_0;
import static io.kindb.bench.history.model.RowGroup.ACCOUNT_1;
import static io.kindb.bench.history.model.RowGroup.APPROVAL;
import static io.kindb.bench.history.model.RowGroup.COMMENT_0;
import static io.kindb.bench.history.model.RowGroup.INVOICE;
import static io.kindb.bench.history.model.RowGroup.LINK_0;
import static io.kindb.bench.history.model.RowGroup.NOTE_0;
import static io.kindb.bench.history.model.RowGroup.PROJECT_0;
import static io.kindb.bench.history.model.RowGroup.PROJECT_1;
import static io.kindb.bench.history.model.RowGroup.TASK_0;
import static io.kindb.bench.history.model.RowGroup.TASK_1;
import static io.kindb.bench.history.model.RowGroup.WORKSPACE;
import static org.assertj.core.api.Assertions.assertThat;

import io.kindb.bench.history.HistoryEntry;
import io.kindb.bench.history.model.Exchange;
import io.kindb.bench.history.model.Family;
import io.kindb.bench.history.model.FamilyRequest;
import io.kindb.bench.history.model.FamilyRequest.Block;
import io.kindb.bench.history.model.FamilyRequest.ChangeKey;
import io.kindb.bench.history.model.FamilyRequest.Delete;
import io.kindb.bench.history.model.FamilyRequest.Insert;
import io.kindb.bench.history.model.FamilyRequest.ListTasks;
import io.kindb.bench.history.model.FamilyRequest.Lookup;
import io.kindb.bench.history.model.FamilyRequest.Read;
import io.kindb.bench.history.model.FamilyRequest.Reparent;
import io.kindb.bench.history.model.FamilyRequest.Transfer;
import io.kindb.bench.history.model.Guarantee;
import io.kindb.bench.history.model.KeyLayout;
import io.kindb.bench.history.model.Probe;
import io.kindb.bench.history.model.Response;
import io.kindb.bench.history.model.RowGroup;
import io.kindb.bench.history.model.RowStates;
import io.kindb.bench.history.model.Rule;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/**
 * Each history starts with both accounts, the workspace, both projects and one task of the first
 * project.
 */
class HistoryCheckerTest {
  private static final Family FAMILY = new Family(1, 1, KeyLayout.SCATTERED);
  private static final List<Insert> ROOT_INSERTS =
      List.of(
          new Insert(ACCOUNT_0, null),
          new Insert(ACCOUNT_1, null),
          new Insert(WORKSPACE, null),
          new Insert(PROJECT_0, WORKSPACE),
          new Insert(PROJECT_1, WORKSPACE));
  private static final RowStates ROOTS =
      ROOT_INSERTS.stream()
          .reduce(
              RowStates.ALL_ABSENT,
              (rows, insert) -> attachGroup(rows, insert.group(), insert.parent()),
              (first, _) -> first);
  private static final RowStates INITIAL = attachGroup(ROOTS, TASK_0, PROJECT_0);
  private static final RowStates ORPHANED = removeGroup(INITIAL, PROJECT_0);
  private static final RowStates CASCADED = removeGroup(ORPHANED, TASK_0);

  private final HistoryChecker checker = new HistoryChecker();
  private long clockMicros;

  @BeforeEach
  void insertInitialRows() {
    ROOT_INSERTS.forEach(this::recordWrite);
    recordWrite(new Insert(TASK_0, PROJECT_0));
  }

  @Test
  void acceptsAnAsynchronousCascadeAndTimesIt() {
    recordWrite(new Delete(PROJECT_0));
    recordRead(ORPHANED);
    recordWrite(new Insert(COMMENT_0, TASK_0));
    recordError(new Insert(TASK_1, PROJECT_0), "23503");
    checker.checkEntry(new HistoryEntry.LoadEnd(clockMicros));
    recordRead(CASCADED);

    HistoryReport report = checker.createReport(true);
    assertThat(report.hasPassed()).as(report.formatText()).isTrue();
    assertThat(report.narrowCascades().count()).isOne();
    assertThat(report.narrowCascades().maxMs()).isEqualTo(0.008);
  }

  @Test
  void failsIfNoReadConfirmsACascadeInTime() {
    recordWrite(new Delete(PROJECT_0));
    clockMicros += 61_000_000;
    checker.checkEntry(new HistoryEntry.LoadEnd(clockMicros));
    recordRead(CASCADED);

    assertThat(checker.createReport(true).lateConfirmationCount()).isOne();
    assertThat(checker.createReport(true).hasPassed()).isFalse();
  }

  @Test
  void failsWithoutAFinalRead() {
    recordRead(INITIAL);
    checker.checkEntry(new HistoryEntry.LoadEnd(clockMicros));

    assertThat(checker.createReport(true).unverifiedFamilyCount()).isOne();
    assertThat(checker.createReport(true).hasPassed()).isFalse();
  }

  @Test
  void rejectsALostInsert() {
    recordRead(ROOTS);
    assertViolations(Guarantee.SAVED_WRITES);
  }

  @Test
  void rejectsALostReparenting() {
    recordWrite(new Reparent(TASK_0, PROJECT_1));
    recordRead(INITIAL);
    assertViolations(Guarantee.SAVED_WRITES);
  }

  @Test
  void rejectsARestrictedDeleteAndAConcurrentInsertThatBothSucceed() {
    recordRace(new Insert(INVOICE, PROJECT_0), new Delete(PROJECT_0));
    assertViolations(Guarantee.RESTRICT);
  }

  @Test
  void rejectsARestrictingReferenceToAPendingDeleteRow() {
    recordRace(new Insert(APPROVAL, TASK_0), new Delete(PROJECT_0));
    assertViolations(Guarantee.RESTRICT);
  }

  @Test
  void acceptsACascadingInsertThatIsConcurrentWithTheDelete() {
    recordRace(new Delete(PROJECT_0), new Insert(TASK_1, PROJECT_0));
    recordRead(CASCADED);
    assertViolations();
  }

  @Test
  void rejectsAChildAfterAnAcknowledgedDelete() {
    recordWrite(new Delete(PROJECT_0));
    recordWrite(new Insert(NOTE_0, PROJECT_0));
    assertViolations(Guarantee.NO_NEW_CHILD);
  }

  @Test
  void rejectsAnOrphanOnlyAfterTheDeadline() {
    recordWrite(new Delete(PROJECT_0));
    clockMicros += CascadeTimer.DEADLINE_MICROS - 1;
    recordRead(ORPHANED);
    assertViolations();
    recordRead(ORPHANED);
    assertViolations(Guarantee.CASCADE_COMPLETES);
  }

  @Test
  void rejectsADescendantAfterAnAcknowledgementWithoutNotice() {
    recordCompleteDelete(new Delete(PROJECT_0));
    recordRead(ORPHANED);
    assertViolations(Guarantee.ACKNOWLEDGED_CASCADE);
  }

  @Test
  void rejectsAReferenceThatIsNotNulledAfterACommitWithoutNotice() {
    recordWrite(new Insert(NOTE_0, PROJECT_0));
    recordCompleteDelete(new Block(new Delete(PROJECT_0), new Transfer(0), false));
    recordRead(attachGroup(CASCADED, NOTE_0, PROJECT_0));
    assertViolations(Guarantee.ACKNOWLEDGED_CASCADE);
  }

  @Test
  void rejectsAWriteToADescendantAfterAnAcknowledgementWithoutNotice() {
    recordCompleteDelete(new Delete(WORKSPACE));
    recordWrite(new Delete(TASK_0));
    assertViolations(Guarantee.ACKNOWLEDGED_CASCADE);
  }

  @Test
  void rejectsADescendantOfAnOverlappingCascadeAfterAnAcknowledgementWithoutNotice() {
    recordWrite(new Insert(COMMENT_0, TASK_0));
    recordWrite(new Delete(TASK_0));
    recordCompleteDelete(new Delete(PROJECT_0));
    recordLookup(COMMENT_0, attachGroup(RowStates.ALL_ABSENT, COMMENT_0, TASK_0));
    assertViolations(Guarantee.ACKNOWLEDGED_CASCADE);
  }

  @Test
  void acceptsADescendantInAReadThatStartedBeforeTheAcknowledgement() {
    var snapshot = new Response.Snapshot(ORPHANED, 0, 0, 0, 0);
    var delete =
        new Response(
            "host", clockMicros + 1, clockMicros + 3, Response.SUCCESS, 1, true, null, null);
    var read =
        new Response(
            "host", clockMicros + 2, clockMicros + 4, Response.SUCCESS, 0, false, snapshot, null);
    clockMicros += 4;
    checker.checkEntry(
        new HistoryEntry.Round(
            FAMILY,
            List.of(
                new Exchange(new Delete(PROJECT_0), delete), new Exchange(new Read(false), read))));
    recordRead(CASCADED);
    assertViolations();
  }

  @Test
  void rejectsAStaleLookup() {
    recordLookup(TASK_0, INITIAL);
    recordWrite(new Reparent(TASK_0, PROJECT_1));
    assertViolations();
    recordLookup(TASK_0, INITIAL);
    assertViolations(Guarantee.SAVED_WRITES);
  }

  @Test
  void rejectsALookupThatMissesATransfer() {
    recordWrite(new Transfer(2));
    recordLookup(ACCOUNT_1, INITIAL);
    assertViolations(Guarantee.SAVED_WRITES);
  }

  @Test
  void rejectsAPendingDeleteRowThatIsReparented() {
    recordWrite(new Delete(PROJECT_0));
    recordWrite(new Reparent(TASK_0, PROJECT_1));
    assertViolations(Guarantee.CASCADE_COMPLETES);
  }

  @Test
  void rejectsARemovedRowThatIsReadAgain() {
    recordWrite(new Delete(PROJECT_0));
    recordRead(CASCADED);
    recordRead(ORPHANED);
    assertViolations(Guarantee.NO_REAPPEARANCE);
  }

  @Test
  void rejectsACascadeToARowThatWasReparented() {
    recordRace(new Reparent(TASK_0, PROJECT_1), new Delete(PROJECT_0));
    recordRead(CASCADED);
    assertViolations(Guarantee.NO_WRONG_CASCADE);
  }

  @Test
  void rejectsTheRemovalOfASetNullChild() {
    recordWrite(new Insert(NOTE_0, PROJECT_0));
    recordWrite(new Delete(PROJECT_0));
    recordRead(CASCADED);
    assertViolations(Guarantee.NO_WRONG_CASCADE);
  }

  @Test
  void rejectsTheOldActionAfterAcknowledgedDdl() {
    deleteLinkByCascadeAfterChangeToSetNull(Response.SUCCESS);
    assertViolations(Guarantee.CURRENT_RULES);
  }

  @Test
  void acceptsTheOldActionAfterDdlWithAnUnknownOutcome() {
    deleteLinkByCascadeAfterChangeToSetNull("40003");
    assertViolations();
  }

  @Test
  void rejectsAProbeThatIsAnsweredUnderTheOldCheck() {
    recordRuleChange(Rule.CHECK, Response.SUCCESS);
    checker.checkEntry(
        new HistoryEntry.RuleProbe(Probe.NEW_CHECK_REJECTS, 1, createResponse("40001", null)));
    assertViolations();
    checker.checkEntry(
        new HistoryEntry.RuleProbe(
            Probe.NEW_CHECK_REJECTS, 1, createResponse(Response.SUCCESS, null)));
    assertViolations(Guarantee.CURRENT_RULES);
  }

  @Test
  void rejectsARefusedInsertThatTookEffect() {
    recordError(new Insert(TASK_1, PROJECT_0), "40001");
    recordRead(attachGroup(INITIAL, TASK_1, PROJECT_0));
    assertViolations(Guarantee.REFUSAL_CHANGES_NOTHING);
  }

  @Test
  void acceptsAnUnknownOutcomeThatTakesEffectLateButNotItsReversal() {
    recordError(new Delete(PROJECT_0), "08006");
    recordRead(INITIAL);
    recordRead(CASCADED);
    assertViolations();
    recordRead(INITIAL);
    assertViolations(Guarantee.NO_REAPPEARANCE);
  }

  @Test
  void rejectsHalfOfATransfer() {
    recordError(new Transfer(2), "40003");
    recordSnapshot(new Response.Snapshot(INITIAL, 0, 0, -2, 0));
    assertViolations(Guarantee.ATOMICITY);
  }

  @Test
  void rejectsAForeignKeyErrorWithoutACause() {
    recordError(new Delete(PROJECT_0), "23503");
    assertViolations(Guarantee.CORRECT_ERRORS);
  }

  @Test
  void acceptsTwoEqualReads() {
    var read =
        new Exchange(
            new Read(false),
            createResponse(Response.SUCCESS, new Response.Snapshot(INITIAL, 0, 0, 0, 0)));
    checker.checkEntry(new HistoryEntry.Round(FAMILY, List.of(read, read)));
    assertViolations();
  }

  @Test
  void rejectsTwoEqualInsertsThatBothSucceed() {
    recordRace(new Insert(TASK_1, PROJECT_0), new Insert(TASK_1, PROJECT_0));
    assertThat(checker.createReport(true).violationCounts()).hasSize(1);
  }

  @Test
  void rejectsAnOldChildOfAReinsertedKey() {
    recordWrite(new Delete(PROJECT_0));
    recordWrite(new Insert(PROJECT_0, WORKSPACE));
    assertViolations();
    recordRead(INITIAL);
    assertViolations(Guarantee.NO_REAPPEARANCE);
  }

  @Test
  void rejectsALateStepOnAReinsertedRow() {
    recordWrite(new Delete(PROJECT_0));
    recordWrite(new Insert(PROJECT_0, WORKSPACE));
    recordWrite(new Insert(TASK_0, PROJECT_0));
    recordRead(INITIAL);
    assertViolations();
    recordRead(ROOTS);
    assertViolations(Guarantee.NO_WRONG_CASCADE);
  }

  @Test
  void rejectsADuplicateKeyErrorOnlyForAnAbsentRow() {
    recordError(new Insert(TASK_0, PROJECT_0), "23505");
    recordWrite(new Delete(TASK_0));
    assertViolations();
    recordError(new Insert(TASK_0, PROJECT_0), "23505");
    assertViolations(Guarantee.NO_REAPPEARANCE);
  }

  @Test
  void acceptsOnlyANonRestrictingReferenceToAPendingDeleteProject() {
    recordWrite(new Delete(WORKSPACE));
    recordWrite(new Insert(NOTE_0, PROJECT_0));
    recordWrite(new Reparent(NOTE_0, PROJECT_1));
    assertViolations();
    recordWrite(new Insert(INVOICE, PROJECT_0));
    assertViolations(Guarantee.RESTRICT);
  }

  @Test
  void rejectsANewReferenceToAChangedKey() {
    recordWrite(new ChangeKey(PROJECT_0));
    recordError(new Insert(TASK_1, PROJECT_0), "23503");
    assertViolations();
    recordWrite(new Insert(TASK_1, PROJECT_0));
    assertViolations(Guarantee.NO_NEW_CHILD);
  }

  @Test
  void rejectsAReferenceThatMissedAKeyChange() {
    recordWrite(new ChangeKey(PROJECT_0));
    recordSnapshot(new Response.Snapshot(INITIAL, 0, PROJECT_0.getMask(), 0, 0));
    assertViolations();
    recordSnapshot(new Response.Snapshot(INITIAL, PROJECT_0.getMask(), PROJECT_0.getMask(), 0, 0));
    assertViolations(Guarantee.SAVED_WRITES);
  }

  @Test
  void rejectsARestrictingInsertInABlockAndAConcurrentDelete() {
    recordRace(
        new Block(new Insert(APPROVAL, TASK_0), new Transfer(2), false), new Delete(WORKSPACE));
    assertViolations(Guarantee.RESTRICT);
  }

  @Test
  void rejectsTheInsertOfABlockWithoutItsTransfer() {
    recordError(new Block(new Insert(TASK_1, PROJECT_0), new Transfer(2), false), "40003");
    recordRead(attachGroup(INITIAL, TASK_1, PROJECT_0));
    assertThat(checker.createReport(true).violationCounts()).hasSize(1);
  }

  @Test
  void rejectsAStaleList() {
    recordExchange(new ListTasks(PROJECT_0), createResponse(Response.SUCCESS, null));
    recordWrite(new Reparent(TASK_0, PROJECT_1));
    assertViolations();
    recordExchange(new ListTasks(PROJECT_0), createResponse(Response.SUCCESS, null));
    assertViolations(Guarantee.NO_REAPPEARANCE);
  }

  private void deleteLinkByCascadeAfterChangeToSetNull(String ddlSqlState) {
    recordWrite(new Insert(LINK_0, PROJECT_0));
    recordRuleChange(Rule.ACTION, ddlSqlState);
    recordWrite(new Delete(PROJECT_0));
    recordRead(CASCADED);
  }

  private void assertViolations(Guarantee... expected) {
    assertThat(checker.createReport(true).violationCounts()).containsOnlyKeys(expected);
  }

  private void recordRuleChange(Rule rule, String sqlState) {
    checker.checkEntry(new HistoryEntry.RuleProposal(rule, 1, ++clockMicros));
    checker.checkEntry(new HistoryEntry.RuleChange(rule, 1, createResponse(sqlState, null)));
  }

  /** Records two successful requests with the same start and end. */
  private void recordRace(FamilyRequest first, FamilyRequest second) {
    Response firstResponse = createResponse(Response.SUCCESS, null);
    clockMicros -= 2;
    var exchanges =
        List.of(
            new Exchange(first, firstResponse),
            new Exchange(second, createResponse(Response.SUCCESS, null)));
    checker.checkEntry(new HistoryEntry.Round(FAMILY, exchanges));
  }

  private void recordWrite(FamilyRequest request) {
    recordExchange(request, createResponse(Response.SUCCESS, null));
  }

  private void recordCompleteDelete(FamilyRequest delete) {
    recordExchange(
        delete,
        new Response("host", ++clockMicros, ++clockMicros, Response.SUCCESS, 1, true, null, null));
  }

  private void recordLookup(RowGroup group, RowStates rows) {
    recordExchange(
        new Lookup(group),
        createResponse(Response.SUCCESS, new Response.Snapshot(rows, 0, 0, 0, 0)));
  }

  private void recordError(FamilyRequest request, String sqlState) {
    recordExchange(request, createResponse(sqlState, null));
  }

  private void recordRead(RowStates rows) {
    recordSnapshot(new Response.Snapshot(rows, 0, 0, 0, 0));
  }

  private void recordSnapshot(Response.Snapshot snapshot) {
    recordExchange(new Read(false), createResponse(Response.SUCCESS, snapshot));
  }

  private void recordExchange(FamilyRequest request, Response response) {
    checker.checkEntry(new HistoryEntry.Round(FAMILY, List.of(new Exchange(request, response))));
  }

  private Response createResponse(String sqlState, Response.Snapshot snapshot) {
    int rowCount = sqlState.equals(Response.SUCCESS) ? 1 : 0;
    return new Response(
        "host", ++clockMicros, ++clockMicros, sqlState, rowCount, false, snapshot, null);
  }

  private static RowStates attachGroup(RowStates rows, RowGroup group, RowGroup parent) {
    return rows.replaceStates(group, RowStates.getReferenceState(group, parent));
  }

  private static RowStates removeGroup(RowStates rows, RowGroup group) {
    return rows.replaceStates(group, RowStates.ABSENT);
  }
}
