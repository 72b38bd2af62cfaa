package io.wimbrel.transfer.fleet;

import com.google.common.net.InetAddresses;
import io.wimbrel.protocol.spread.DomainLevel;
import io.wimbrel.protocol.spread.HostDomains;
import io.wimbrel.protocol.v1.HostRecord;
import io.wimbrel.protocol.v1.HostStatus;
import io.wimbrel.transfer.host.Direction;
import java.util.Arrays;
import java.util.Locale;
import java.util.concurrent.TimeUnit;

/** A host's cluster record, with what this process observed of it. Thread-safe. */
public final class TrackedHost {
  private static final long WRITE_REFUSAL_LIFETIME_NANOS = TimeUnit.SECONDS.toNanos(10);

  private final int hostId;
  private final LinkObservations readLink;
  private final LinkObservations writeLink;
  private volatile HostRecord record;
  private volatile HostDomains domains;
  private volatile int machineId;
  private volatile boolean online;
  private volatile boolean suspect;
  private volatile long responseTimeNanos;
  private volatile long writeRefusalExpiryNanos;

  TrackedHost(
      HostRecord record, LinkObservations readLink, LinkObservations writeLink, long nowNanos) {
    hostId = record.getStatus().getHostId();
    this.record = record;
    this.readLink = readLink;
    this.writeLink = writeLink;
    responseTimeNanos = nowNanos - TimeUnit.DAYS.toNanos(1);
    writeRefusalExpiryNanos = nowNanos;
    updateRecord(record);
  }

  public int getHostId() {
    return hostId;
  }

  HostDomains getDomains() {
    return domains;
  }

  int getProviderId() {
    return domains.providerId();
  }

  public HostRecord getRecord() {
    return record;
  }

  /** Returns a hash of the address without its port, or of its IPv6 /64 prefix. */
  int getMachineId() {
    return machineId;
  }

  void updateRecord(HostRecord newRecord) {
    record = newRecord;
    online = isOnline(newRecord.getStatus());
    domains = HostDomains.fromStatus(HostDomains.getLabelledStatus(newRecord));
    machineId = computeMachineId(newRecord.getAddress());
  }

  private static int computeMachineId(String address) {
    String name = address.substring(0, Math.max(0, address.lastIndexOf(':')));
    if (InetAddresses.isUriInetAddress(name)) {
      // One machine usually has a whole /64 prefix.
      name =
          Arrays.toString(Arrays.copyOf(InetAddresses.forUriString(name).getAddress(), Long.BYTES));
    }
    return DomainLevel.computeNameHash(name.toLowerCase(Locale.ROOT));
  }

  /** Returns whether the host's record has another boot id, so that a shard would not count it. */
  public boolean contradictsBootId(long bootId) {
    long knownBootId = record.getStatus().getBootId();
    return knownBootId != 0 && knownBootId != bootId;
  }

  public boolean isOnline() {
    return online;
  }

  private static boolean isOnline(HostStatus status) {
    return status.getOnline() && !status.getRemoved();
  }

  public LinkObservations getLink(Direction direction) {
    return direction == Direction.READ ? readLink : writeLink;
  }

  public long getProbeLatencyNanos() {
    return TimeUnit.MILLISECONDS.toNanos(record.getProbeLatencyMs());
  }

  public long predictNanos(Direction direction, int byteCount, long nowNanos) {
    return getLink(direction)
        .getEstimate(byteCount)
        .predictNanos(byteCount, getProbeLatencyNanos(), nowNanos);
  }

  /** Returns whether the host has answered nothing since a request failed or became overdue. */
  public boolean isSuspect() {
    return suspect;
  }

  void markSuspect() {
    suspect = true;
  }

  void clearSuspect() {
    if (suspect) {
      suspect = false;
    }
  }

  public void recordResponse(long nowNanos) {
    responseTimeNanos = nowNanos;
    clearSuspect();
  }

  boolean hasRespondedSince(long timeNanos) {
    return responseTimeNanos - timeNanos > 0;
  }

  public void recordWriteRefusal(long nowNanos) {
    writeRefusalExpiryNanos = nowNanos + WRITE_REFUSAL_LIFETIME_NANOS;
  }

  /** Returns whether a write is likely to succeed. */
  boolean isPreferredTarget(long nowNanos) {
    return !suspect && nowNanos - writeRefusalExpiryNanos >= 0;
  }
}
