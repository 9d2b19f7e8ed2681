package io.kindb.bench.contention;

import static io.kindb.bench.contention.Tables.CHILDREN;
import static io.kindb.bench.contention.Tables.PARENTS;

import io.kindb.bench.jdbc.Session;
import io.kindb.bench.model.ViolationLog;
import java.sql.SQLException;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicLongArray;

/** Locks a workspace and reads its seats. It adds one below the limit, and otherwise frees one. */
final class SeatLimit implements Workload {
  private static final int MAX_SEAT_COUNT = 5;
  private static final String LOCK = "SELECT id FROM " + PARENTS + " WHERE id = ? FOR UPDATE";
  private static final String LIST = "SELECT id FROM " + CHILDREN + " WHERE parent_id = ?";
  private static final String INSERT = "INSERT INTO " + CHILDREN + " (id, parent_id) VALUES (?, ?)";
  private static final String DELETE = "DELETE FROM " + CHILDREN + " WHERE id = ?";

  private final AtomicLongArray seatCounts;
  private final AtomicLong nextSeatId = new AtomicLong();
  private final ViolationLog violations;

  SeatLimit(int rowCount, ViolationLog violations) {
    seatCounts = new AtomicLongArray(rowCount);
    this.violations = violations;
  }

  @Override
  public List<String> formatSetup() {
    return Tables.formatSetup(seatCounts.length());
  }

  @Override
  public String runRequest(Client client) throws SQLException {
    int workspaceId = ThreadLocalRandom.current().nextInt(seatCounts.length());
    int change = client.session().runTransaction(_ -> changeSeats(client, workspaceId));
    seatCounts.addAndGet(workspaceId, change);
    return change > 0 ? "seat added" : "seat freed";
  }

  @Override
  public void checkFinalRows(Session session) throws SQLException {
    Tables.checkChildCounts(session, seatCounts, violations);
    for (int id = 0; id < seatCounts.length(); id++) {
      checkLimit(id, seatCounts.get(id));
    }
  }

  private int changeSeats(Client client, int workspaceId) throws SQLException {
    client.queryNumbers(LOCK, workspaceId);
    List<Long> seatIds = client.queryNumbers(LIST, workspaceId);
    checkLimit(workspaceId, seatIds.size());
    if (seatIds.size() < MAX_SEAT_COUNT) {
      return client.executeUpdate(INSERT, nextSeatId.getAndIncrement(), workspaceId);
    }
    int deletedCount = client.executeUpdate(DELETE, seatIds.getFirst());
    if (deletedCount != 1) {
      violations.recordViolation(
          "seat id=%d disappeared while workspace id=%d was locked"
              .formatted(seatIds.getFirst(), workspaceId));
    }
    return -deletedCount;
  }

  private void checkLimit(int workspaceId, long seatCount) {
    if (seatCount > MAX_SEAT_COUNT) {
      violations.recordViolation(
          "workspace id=%d has %d seats, above the limit of %d"
              .formatted(workspaceId, seatCount, MAX_SEAT_COUNT));
    }
  }
}
