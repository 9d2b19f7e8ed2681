package io.kindb.server.admin;

import static java.net.HttpURLConnection.HTTP_UNAVAILABLE;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.kindb.catalog.Role;
import io.kindb.server.admin.AccessPolicy.Access;
import io.kindb.sql.role.ScramSecret;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;

/** The HTTP port of a node whose catalog may lack a revocation. */
class AccessPolicyTest {
  private final List<Role> localRoles =
      new ArrayList<>(
          List.of(
              new Role(
                  20_000,
                  "monitor",
                  /* canLogin= */ true,
                  ScramSecret.deriveSecret("own", new byte[ScramSecret.SALT_BYTES]).formatSecret(),
                  List.of(Role.Privilege.MONITOR))));

  @Test
  void isolatedNodeAcceptsOnlyTheClusterPassword() {
    AccessPolicy policy = createPolicy(_ -> false);

    assertThat(authenticateUser(policy, "monitor:own")).isEqualTo(Access.UNCONFIRMED);
    assertThat(policy.findRefusal("/metrics", Access.UNCONFIRMED, false).status())
        .isEqualTo(HTTP_UNAVAILABLE);
    assertThat(authenticateUser(policy, "monitor:wrong")).isEqualTo(Access.NONE);
    assertThat(authenticateUser(policy, "monitor:cluster")).isEqualTo(Access.FULL);
  }

  @Test
  void roleIsCheckedAgainAfterTheConfirmation() {
    assertThat(authenticateUser(createPolicy(_ -> true), "monitor:own")).isEqualTo(Access.MONITOR);
    assertThat(
            authenticateUser(
                createPolicy(name -> localRoles.removeIf(role -> role.name().equals(name))),
                "monitor:own"))
        .isEqualTo(Access.NONE);
  }

  private AccessPolicy createPolicy(Predicate<String> roleConfirmer) {
    return new AccessPolicy(
        () -> List.of("cluster"),
        /* requiresTls= */ false,
        name -> localRoles.stream().filter(role -> role.name().equals(name)).findAny(),
        roleConfirmer);
  }

  private static Access authenticateUser(AccessPolicy policy, String credentials) {
    return policy.authenticateRequest(
        "Basic " + Base64.getEncoder().encodeToString(credentials.getBytes(UTF_8)));
  }
}
