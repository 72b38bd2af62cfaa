package io.wimbrel.testkit.simulation;

import io.wimbrel.protocol.v1.HostStatus;
import io.wimbrel.protocol.v1.StoredPiece;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;

/** The committed host statuses. Each change is one host event; detection is not modelled. */
final class SimulatedHosts {
  private static final long BOOT_ID = 1;

  private final VirtualTime time;
  private final List<HostStatus> events = new ArrayList<>();
  private final List<HostStatus> statusesById =
      new ArrayList<>(List.of(HostStatus.getDefaultInstance()));
  private final Map<Integer, Long> changedNanosById = new HashMap<>();
  private final IntArrayList onlineIds = new IntArrayList();

  SimulatedHosts(VirtualTime time) {
    this.time = time;
  }

  long getEventSequence() {
    return events.size();
  }

  int getOnlineCount() {
    return onlineIds.size();
  }

  int getOfflineCount() {
    return statusesById.size() - 1 - onlineIds.size();
  }

  /** Returns the host's status; host 0, which stands for no piece, is offline. */
  HostStatus getStatus(int hostId) {
    return statusesById.get(hostId);
  }

  List<HostStatus> getStatuses() {
    return Collections.unmodifiableList(statusesById);
  }

  /** Returns when the host's online or draining flag last changed. */
  long getChangedNanos(int hostId) {
    return changedNanosById.getOrDefault(hostId, 0L);
  }

  void addHosts(int count) {
    for (int i = 0; i < count; i++) {
      int hostId = statusesById.size();
      statusesById.add(HostStatus.newBuilder().setHostId(hostId).setBootId(BOOT_ID).build());
      updateHosts(List.of(hostId), status -> status.setOnline(true));
    }
  }

  void updateHosts(List<Integer> hostIds, UnaryOperator<HostStatus.Builder> change) {
    for (int hostId : hostIds) {
      HostStatus status =
          change
              .apply(getStatus(hostId).toBuilder())
              .setEventSequence(getEventSequence() + 1)
              .build();
      events.add(status);
      if (status.getOnline() != getStatus(hostId).getOnline()
          || status.getDraining() != getStatus(hostId).getDraining()) {
        changedNanosById.put(hostId, time.getTimeNanos());
      }
      if (statusesById.set(hostId, status).getOnline()) {
        onlineIds.rem(hostId);
      }
      if (status.getOnline()) {
        onlineIds.add(hostId);
      }
    }
  }

  /** Returns the last status of each host that changed after fromSequence, up to toSequence. */
  List<HostStatus> listChanges(long fromSequence, long toSequence) {
    var changes = new TreeMap<Integer, HostStatus>();
    events
        .subList((int) fromSequence, (int) toSequence)
        .forEach(status -> changes.put(status.getHostId(), status));
    return List.copyOf(changes.values());
  }

  /** Returns the ids of up to count distinct random online hosts that satisfy filter. */
  List<Integer> drawHosts(int count, Predicate<HostStatus> filter) {
    var drawn = new ArrayList<Integer>();
    for (int i = 0; i < onlineIds.size() && drawn.size() < count; i++) {
      int hostId =
          onlineIds.set(time.getRandom().nextInt(i, onlineIds.size()), onlineIds.getInt(i));
      onlineIds.set(i, hostId);
      if (filter.test(getStatus(hostId))) {
        drawn.add(hostId);
      }
    }
    return drawn;
  }

  static StoredPiece createPiece(int pieceIndex, int hostId) {
    return StoredPiece.newBuilder()
        .setPieceIndex(pieceIndex)
        .setHostId(hostId)
        .setBootId(BOOT_ID)
        .build();
  }
}
