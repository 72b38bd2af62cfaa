package io.wimbrel.admin.control;

import com.google.common.util.concurrent.Uninterruptibles;
import io.grpc.Status;
import io.grpc.StatusRuntimeException;
import io.wimbrel.admin.query.ClusterAccess;
import io.wimbrel.protocol.config.FeatureLevels;
import java.time.Duration;
import java.util.function.LongFunction;

/** Commits changes to the cluster group that apply only to the state that the caller read. */
final class ConditionalChanges {
  private static final int MAX_ATTEMPTS = 50;
  private static final Duration RETRY_DELAY = Duration.ofMillis(100);

  private ConditionalChanges() {}

  /**
   * Calls change with the current cluster version, again whenever it fails with ABORTED. The
   * version is 0 below feature level 3, whose replicas check none.
   */
  static <T> T commitChange(ClusterAccess access, LongFunction<T> change) {
    for (int attempt = 1; ; attempt++) {
      var snapshot = access.fetchSnapshot();
      try {
        return change.apply(
            snapshot.getFeatureLevel() >= FeatureLevels.LEVEL_3 ? snapshot.getVersion() : 0);
      } catch (StatusRuntimeException e) {
        if (e.getStatus().getCode() != Status.Code.ABORTED || attempt == MAX_ATTEMPTS) {
          throw e;
        }
      }
      Uninterruptibles.sleepUninterruptibly(RETRY_DELAY);
    }
  }
}
