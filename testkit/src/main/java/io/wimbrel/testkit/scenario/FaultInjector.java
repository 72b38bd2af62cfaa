package io.wimbrel.testkit.scenario;

import io.wimbrel.protocol.node.EventSink;
import io.wimbrel.testkit.cluster.ControlledCluster;
import java.util.Set;
import java.util.random.RandomGenerator;

/** Applies and records one kind of scenario event. */
abstract sealed class FaultInjector permits HostFaultInjector, ProcessFaultInjector {
  /**
   * The state that the injectors of one run share.
   *
   * @param outageHostIds the hosts of the replayed outage, or none
   * @param injectionLock holding it keeps processes from being killed or paused
   */
  record Context(
      Scenario scenario,
      ControlledCluster cluster,
      Timeline timeline,
      EventSink events,
      Set<Integer> outageHostIds,
      Object injectionLock) {}

  final Scenario scenario;
  final ControlledCluster cluster;
  final Timeline timeline;
  final EventSink events;
  final Object injectionLock;

  FaultInjector(Context context) {
    scenario = context.scenario();
    cluster = context.cluster();
    timeline = context.timeline();
    events = context.events();
    injectionLock = context.injectionLock();
  }

  /** Starts the event at eventIndex. Its later phases run as tasks of the timeline. */
  abstract void startEvent(int eventIndex, RandomGenerator random);
}
