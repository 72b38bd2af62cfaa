package io.wimbrel.metadata.detection;

import static org.awaitility.Awaitility.await;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.wimbrel.metadata.fixtures.LocalNodes;
import io.wimbrel.protocol.piece.Frame;
import io.wimbrel.protocol.piece.FrameCodec;
import io.wimbrel.protocol.piece.HostIdentities;
import io.wimbrel.protocol.v1.ClusterServiceGrpc;
import io.wimbrel.protocol.v1.HostList;
import io.wimbrel.protocol.v1.HostRecord;
import io.wimbrel.protocol.v1.InventoryPassRequest;
import io.wimbrel.protocol.v1.MaintenanceServiceGrpc;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A metadata node probes a host whose connections deliver nothing after a listing request. */
class ProbeConnectionTest {
  private final HostRecord identity = HostIdentities.createIdentity();
  private final AtomicInteger laterProbeCount = new AtomicInteger();
  private volatile boolean listingRequested;

  @Test
  void probesDoNotWaitBehindAListing(@TempDir Path directory) throws IOException {
    try (ExecutorService executor = Executors.newCachedThreadPool();
        var server = new ServerSocket(0, 10, InetAddress.getLoopbackAddress());
        var nodes = new LocalNodes(directory, 1, Map.of())) {
      var _ = executor.submit(() -> new Connection().serveRequests(server, executor));
      nodes.startNode(0);
      nodes.callCluster(
          ClusterServiceGrpc.getRegisterHostsMethod(),
          HostList.newBuilder()
              .addHosts(
                  identity.toBuilder()
                      .setProvider("provider")
                      .setCapacityBytes(1 << 30)
                      .setAddress("127.0.0.1:" + server.getLocalPort()))
              .build());

      await()
          .atMost(Duration.ofMinutes(1))
          .until(() -> {
            requestReconciliation(nodes);
            return listingRequested;
          });
      // A client replaces a silent connection after 30 s.
      await().atMost(Duration.ofSeconds(25)).until(() -> laterProbeCount.get() >= 4);
    }
  }

  private static void requestReconciliation(LocalNodes nodes) {
    var _ =
        nodes
            .getClient()
            .metadata()
            .callShard(
                0,
                MaintenanceServiceGrpc.getRunInventoryPassMethod(),
                InventoryPassRequest.getDefaultInstance(),
                Duration.ofSeconds(5));
  }

  private final class Connection implements FrameCodec.Listener {
    private final FrameCodec codec = new FrameCodec(FrameCodec.Side.HOST, identity, this);
    private final ByteBuf output = Unpooled.buffer();
    private boolean blocked;

    Connection serveRequests(ServerSocket server, ExecutorService executor) throws IOException {
      try (Socket socket = server.accept()) {
        var _ = executor.submit(() -> new Connection().serveRequests(server, executor));
        output.writeBytes(codec.encodeHello());
        ByteBuf input = Unpooled.buffer();
        while (input.clear().writeBytes(socket.getInputStream(), 1024) > 0) {
          codec.decodeBytes(input);
          output.readBytes(socket.getOutputStream(), output.readableBytes());
        }
      }
      return this;
    }

    @Override
    public FrameCodec.Admission admitFrame(Frame frame) {
      return FrameCodec.Admission.ACCEPT;
    }

    @Override
    public void handleFrame(Frame frame, byte[] payload) {
      if (frame.type() == Frame.Type.LIST) {
        blocked = true;
        listingRequested = true;
      } else if (frame.type() == Frame.Type.PROBE && !blocked) {
        laterProbeCount.addAndGet(listingRequested ? 1 : 0);
        codec.encodeFrame(
            output,
            new Frame(
                Frame.Type.OK, frame.priority(), frame.sequence(), Frame.NO_KEY, 1, 1 << 30, 0),
            Frame.NO_PAYLOAD);
      }
    }
  }
}
