package io.wimbrel.scheduler;

import io.wimbrel.protocol.repair.ResultCallback;
import io.wimbrel.protocol.v1.LeaseRequest;
import io.wimbrel.protocol.v1.LeaseResponse;
import io.wimbrel.protocol.v1.PollShardRequest;
import io.wimbrel.protocol.v1.PollShardResponse;
import java.time.Duration;

/** The scheduler's outgoing calls. A callback never runs before its call returns. */
public interface SchedulerRpcs {
  /** A call that has no response after this long fails. */
  Duration TIMEOUT = Duration.ofMillis(1500);

  void acquireLease(LeaseRequest request, ResultCallback<LeaseResponse> callback);

  void pollShard(PollShardRequest request, ResultCallback<PollShardResponse> callback);
}
