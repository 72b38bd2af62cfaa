package io.wimbrel.transfer.host;

import io.wimbrel.protocol.billing.UsageReporter;
import io.wimbrel.protocol.piece.Frame;
import io.wimbrel.protocol.v1.DailyUsage;

/**
 * Bills reads and writes of pieces to their hosts, with the payload bytes that this process saw.
 */
record HostTrafficMeter(UsageReporter reporter) {
  void observeCall(HostCall<?> call) {
    int hostId = call.host.getStatus().getHostId();
    // Unlike whenComplete, handle creates no exception for each cancelled call.
    var _ =
        call.handle((_, _) -> {
          reporter.addUsage(reporter.getHostShardId(hostId), hostId, usage -> addCall(usage, call));
          return true;
        });
  }

  /** A call that is cancelled, as when another host was faster, is no failure of its host. */
  private static void addCall(DailyUsage.Builder usage, HostCall<?> call) {
    boolean write = call.request.type() == Frame.Type.WRITE;
    int wholeBytes = write ? call.request.payloadLength() : call.responseBytes;
    int byteCount = call.isCompletedExceptionally() ? call.transferredBytes : wholeBytes;
    if (write) {
      usage.setUploadedBytes(usage.getUploadedBytes() + byteCount);
    } else {
      usage.setDownloadedBytes(usage.getDownloadedBytes() + byteCount);
    }
    if (call.isCompletedExceptionally() && !call.isCancelled()) {
      usage.setFailedRequests(usage.getFailedRequests() + 1);
    } else if (write) {
      usage.setWriteRequests(usage.getWriteRequests() + 1);
    } else {
      usage.setReadRequests(usage.getReadRequests() + 1);
    }
  }
}
