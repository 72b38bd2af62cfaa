package io.wimbrel.admin.control;

import com.google.common.base.Ascii;
import io.grpc.StatusRuntimeException;
import io.wimbrel.admin.query.ClusterAccess;
import io.wimbrel.protocol.v1.HistoryEntries;
import io.wimbrel.protocol.v1.HistoryServiceGrpc;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Records completed operator actions in the cluster's history. */
public final class ActionLog {
  private static final Logger LOGGER = LoggerFactory.getLogger(ActionLog.class);
  private static final int MAX_COMMAND_LENGTH = 2000;

  private ActionLog() {}

  /**
   * A failure is only logged, because the action has taken effect and its caller needs the result.
   */
  public static void recordAction(ClusterAccess access, String command) {
    var entries = HistoryEntries.newBuilder();
    entries
        .addEntriesBuilder()
        .getActionBuilder()
        .setTimeMs(System.currentTimeMillis())
        .setUser(System.getProperty("user.name"))
        .setCommand(Ascii.truncate(command, MAX_COMMAND_LENGTH, "..."));
    try {
      access.callCluster(HistoryServiceGrpc.getPutHistoryMethod(), entries.build());
    } catch (StatusRuntimeException e) {
      LOGGER.warn("'{}' succeeded, but is missing from the history: {}", command, e.getMessage());
    }
  }
}
