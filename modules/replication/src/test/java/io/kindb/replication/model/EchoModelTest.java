package io.kindb.replication.model;

import static org.assertj.core.api.Assertions.assertThat;

import io.kindb.replication.model.EchoModel.Safeguard;
import io.kindb.replication.model.EchoModel.Scenario;
import io.kindb.replication.model.EchoModel.Verdict;
import java.util.EnumSet;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

class EchoModelTest {
  @ParameterizedTest
  @EnumSource(Scenario.class)
  void wholeRuleAcceptsOnlyCorrectReads(Scenario scenario) {
    EchoModel.Result result =
        new EchoModel(scenario, EnumSet.allOf(Safeguard.class)).exploreStates();

    System.out.println(scenario + ": " + result);
    assertThat(result.verdict()).isEqualTo(Verdict.CORRECT);
    assertThat(result.acceptingStateCount()).isPositive();
  }

  @ParameterizedTest
  @CsvSource({
    "ECHO_FOLLOWS_REQUEST, TWO_ELECTIONS",
    "ECHO_HAS_CURRENT_VERSION, TWO_ELECTIONS",
    "ECHO_HAS_LEADER_TERM, TWO_ELECTIONS",
    "ECHO_HAS_NAMED_BOOT, ROLLBACK",
    "ECHO_COVERS_TIMESTAMP, TWO_ELECTIONS",
    "LEADER_NAMES_VOTERS, MOVE",
    "LEADER_NAMES_COUNT, FIVE_VOTERS",
    "TERM_PUBLISHED_BEFORE_VOTE, TWO_ELECTIONS",
    "SUSPECT_FOLLOWS_NO_TERM, ROLLBACK",
    "SUCCESSOR_PASSES_CEILING, TWO_ELECTIONS",
    "TRANSFER_AWAITS_PREDECESSOR, TRANSFER"
  })
  void ruleFailsWithoutEachSafeguard(Safeguard omitted, Scenario scenario) {
    EchoModel.Result result =
        new EchoModel(scenario, EnumSet.complementOf(EnumSet.of(omitted))).exploreStates();

    System.out.println("without " + omitted + ": " + result);
    assertThat(result.verdict()).isNotEqualTo(Verdict.CORRECT);
  }
}
