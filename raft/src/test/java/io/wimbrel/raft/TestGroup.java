package io.wimbrel.raft;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.alipay.sofa.jraft.rpc.RpcRequests.RequestVoteRequest;
import com.google.common.collect.Maps;
import io.grpc.ClientInterceptor;
import io.grpc.ForwardingServerCallListener.SimpleForwardingServerCallListener;
import io.grpc.Metadata;
import io.grpc.ServerCall;
import io.grpc.ServerCallHandler;
import io.grpc.ServerInterceptor;
import io.grpc.Status;
import io.grpc.StatusRuntimeException;
import io.grpc.stub.MetadataUtils;
import io.wimbrel.protocol.config.ClusterConfig;
import io.wimbrel.protocol.config.ConfigFiles;
import io.wimbrel.protocol.config.Endpoint;
import io.wimbrel.protocol.config.Sites;
import io.wimbrel.protocol.context.NodeContext;
import io.wimbrel.protocol.node.AlertRegistry;
import io.wimbrel.protocol.node.EventSink;
import io.wimbrel.protocol.node.Role;
import io.wimbrel.protocol.rpc.NetworkInterceptors;
import io.wimbrel.protocol.rpc.ReplicaPlacement;
import io.wimbrel.protocol.rpc.Rpcs;
import io.wimbrel.protocol.security.Credentials;
import io.wimbrel.protocol.v1.Alert;
import io.wimbrel.protocol.v1.RaftMessage;
import io.wimbrel.protocol.v1.RebuildGroupRequest;
import io.wimbrel.protocol.v1.ReplicaStatus;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import org.awaitility.Awaitility;
import org.awaitility.core.ThrowingRunnable;

/** The nodes of one group in this process, connected by mutual TLS over loopback. */
final class TestGroup implements AutoCloseable {
  static final RaftSettings SETTINGS =
      new RaftSettings(
          Duration.ofMillis(500), 256 << 10, Duration.ofSeconds(1), Duration.ofMillis(500));

  private static final Metadata.Key<String> SENDER =
      Metadata.Key.of("sender", Metadata.ASCII_STRING_MARSHALLER);

  record Member(
      NodeContext context,
      RaftRuntime runtime,
      ReplicatedLog<Long> log,
      ListStateMachine state,
      AlertRegistry alerts) {
    ReplicaStatus getStatus() {
      return runtime.getReplica(0).getStatus(false);
    }
  }

  /** The nodes from which a vote request has arrived. */
  final Set<Integer> candidateNodes = ConcurrentHashMap.newKeySet();

  /** The timer delay that each node reports; 0 by default. */
  final Map<Integer, Duration> timerDelays = new ConcurrentHashMap<>();

  private final Path directory;
  private final RaftSettings settings;
  private final List<Endpoint> addresses = new ArrayList<>();
  private final Map<Integer, Member> members = new ConcurrentHashMap<>();
  private final Set<Integer> isolatedNodes = ConcurrentHashMap.newKeySet();
  private volatile int silentNode = -1;
  private volatile boolean preVotesDropped;
  private volatile Set<Integer> disconnectedPair = Set.of();
  private List<Integer> configuredNodes = List.of(0, 1, 2);
  private volatile Runnable rebuildAction = () -> {};
  private long placementVersion;
  private Duration replacementDelay = Duration.ofMinutes(2);
  private Sites sites = Sites.NONE;

  TestGroup(Path directory, RaftSettings settings) {
    this.directory = directory;
    this.settings = settings;
    Credentials.createCredentials(directory.resolve("credentials"), List.of("127.0.0.1"));
    // Ports below the ephemeral range stay free while their node is stopped.
    new Random()
        .ints(20_000, 32_000)
        .distinct()
        .filter(TestGroup::isPortFree)
        .limit(5)
        .forEach(port -> addresses.add(new Endpoint("127.0.0.1", port)));
  }

  static void waitUntilAsserted(ThrowingRunnable assertion) {
    Awaitility.await()
        .dontCatchUncaughtExceptions()
        .pollInterval(Duration.ofMillis(20))
        .atMost(Duration.ofSeconds(60))
        .ignoreExceptionsInstanceOf(StatusRuntimeException.class)
        .untilAsserted(assertion);
  }

  /** Sets metadata_nodes for the nodes that start afterwards. */
  void configureNodes(Integer... nodeIndexes) {
    configuredNodes = List.of(nodeIndexes);
  }

  /** Sets metadata_replacement_delay_s for the nodes that start afterwards. */
  void setReplacementDelay(Duration delay) {
    replacementDelay = delay;
  }

  /** Sets the sites of later placements, by node index. */
  void assignSites(String... names) {
    sites = new Sites(Maps.toMap(addresses, node -> names[addresses.indexOf(node)]));
  }

  /** Gives the running nodes a placement of the group on nodeIndexes, which a restart forgets. */
  void placeGroup(Integer... nodeIndexes) {
    List<Endpoint> nodes = Arrays.stream(nodeIndexes).map(addresses::get).toList();
    var placement =
        new ReplicaPlacement(++placementVersion, addresses, List.of(), List.of(nodes), sites);
    members
        .values()
        .forEach(
            member -> member.context().metadata().getPlacementCache().offerPlacement(placement));
    configureNodes(nodeIndexes);
  }

  void startNodes(int... nodeIndexes) {
    ClusterConfig config =
        ConfigFiles.createConfig(
            Map.of(
                "metadata_nodes", configuredNodes.stream().map(addresses::get).toList(),
                "metadata_replacement_delay_s", replacementDelay.toSeconds(),
                "credentials_directory", directory.resolve("credentials").toString()));
    for (int index : nodeIndexes) {
      var context =
          NodeContext.open(
              Role.METADATA,
              "node-" + index,
              config,
              addresses.get(index),
              getDataDirectory(index),
              EventSink.DISABLED,
              new PartitionInterceptors(index));
      var alerts = new AlertRegistry();
      var runtime =
          new RaftRuntime(
              context, alerts, () -> timerDelays.getOrDefault(index, Duration.ZERO), settings);
      var state =
          new ListStateMachine(RaftRuntime.getStateDirectory(getDataDirectory(index), "test"));
      members.put(
          index, new Member(context, runtime, runtime.startGroup("test", 0, state), state, alerts));
      context.transport().startServer(addresses.get(index), runtime.getServices());
    }
  }

  void stopNodes(int... nodeIndexes) {
    List<Member> stopped = Arrays.stream(nodeIndexes).mapToObj(members::remove).toList();
    // Closing the transport first prevents a leadership transfer, as a crash would.
    stopped.forEach(member -> member.context().close());
    for (Member member : stopped) {
      member.runtime().close();
      member.state().close();
    }
  }

  /** Drops the node's Raft messages. Status and fence requests still pass. */
  void isolateNode(int index) {
    isolatedNodes.add(index);
  }

  /** As {@link #isolateNode}, but no other request to the node is answered either. */
  void silenceNode(int index) {
    isolateNode(index);
    silentNode = index;
  }

  void dropPreVotes() {
    preVotesDropped = true;
  }

  /** Rejects new calls of any type between the two nodes, and no longer between earlier ones. */
  void disconnectPair(Integer... nodeIndexes) {
    disconnectedPair = Set.of(nodeIndexes);
  }

  /** Runs action when a rebuild request arrives, before the node handles it. */
  void runBeforeRebuild(Runnable action) {
    rebuildAction = action;
  }

  void reconnectNode(int index) {
    isolatedNodes.remove(index);
  }

  Member getMember(int index) {
    return members.get(index);
  }

  Path getDataDirectory(int index) {
    return directory.resolve("node-" + index);
  }

  List<Integer> listLeaders() {
    return members.entrySet().stream()
        .filter(
            entry -> !isolatedNodes.contains(entry.getKey()) && entry.getValue().log().isLeader())
        .map(Map.Entry::getKey)
        .toList();
  }

  /** Retries until a leader acknowledges value, so it may be stored twice. Returns its index. */
  long writeValue(String value) {
    var logIndex = new AtomicLong();
    waitUntilAsserted(() -> {
      List<Member> leaders =
          listLeaders().stream().map(members::get).filter(Objects::nonNull).toList();
      assertThat(leaders).hasSize(1);
      logIndex.set(Rpcs.await(leaders.getFirst().log().proposeCommand(value.getBytes(UTF_8))));
    });
    return logIndex.get();
  }

  /**
   * Waits until the configured nodes are the voters and hold identical values, and returns those.
   */
  List<String> awaitConvergence() {
    awaitVoters();
    List<List<String>> copies =
        configuredNodes.stream()
            .map(index -> getMember(index).state().listValues())
            .distinct()
            .toList();
    assertThat(copies).hasSize(1);
    return copies.getFirst().stream().filter(value -> !value.equals("marker")).distinct().toList();
  }

  /** Waits until the configured nodes are the voters and have applied every earlier write. */
  void awaitVoters() {
    List<Member> voters = configuredNodes.stream().map(members::get).toList();
    long markerIndex = writeValue("marker");
    waitUntilAsserted(() -> {
      List<String> ids = voters.stream().map(member -> member.getStatus().getReplicaId()).toList();
      for (Member member : voters) {
        assertThat(member.getStatus().getVoterIdsList()).containsExactlyInAnyOrderElementsOf(ids);
        assertThat(member.state().getAppliedIndex()).isGreaterThanOrEqualTo(markerIndex);
      }
    });
  }

  void awaitAlert(int index, String name) {
    waitUntilAsserted(() ->
        assertThat(getMember(index).alerts().listAlerts())
            .extracting(Alert::getName)
            .contains(name));
  }

  @Override
  public void close() {
    stopNodes(members.keySet().stream().mapToInt(Integer::intValue).toArray());
  }

  private static boolean isPortFree(int port) {
    try (var _ = new ServerSocket(port, 1, InetAddress.getLoopbackAddress())) {
      return true;
    } catch (IOException e) {
      return false;
    }
  }

  private final class PartitionInterceptors implements NetworkInterceptors, ServerInterceptor {
    private final int nodeIndex;

    PartitionInterceptors(int nodeIndex) {
      this.nodeIndex = nodeIndex;
    }

    @Override
    public List<ClientInterceptor> getClientInterceptors(Role targetRole) {
      var headers = new Metadata();
      headers.put(SENDER, Integer.toString(nodeIndex));
      return List.of(MetadataUtils.newAttachHeadersInterceptor(headers));
    }

    @Override
    public List<ServerInterceptor> getServerInterceptors() {
      return List.of(this);
    }

    @Override
    public <Q, R> ServerCall.Listener<Q> interceptCall(
        ServerCall<Q, R> call, Metadata headers, ServerCallHandler<Q, R> next) {
      int senderIndex = Integer.parseInt(headers.get(SENDER));
      if (senderIndex != nodeIndex && disconnectedPair.equals(Set.of(senderIndex, nodeIndex))) {
        call.close(Status.UNAVAILABLE, new Metadata());
        return new ServerCall.Listener<>() {};
      }
      if (nodeIndex == silentNode) {
        return new ServerCall.Listener<>() {};
      }
      return new SimpleForwardingServerCallListener<>(next.startCall(call, headers)) {
        @Override
        public void onMessage(Q message) {
          if (message instanceof RebuildGroupRequest) {
            rebuildAction.run();
          }
          if (message instanceof RaftMessage request
              && request.getType() == RaftMessage.Type.REQUEST_VOTE) {
            candidateNodes.add(senderIndex);
          }
          if (message instanceof RaftMessage request
              && (isolatedNodes.contains(senderIndex)
                  || isolatedNodes.contains(nodeIndex)
                  || (preVotesDropped
                      && RaftMessages.parseRequest(request) instanceof RequestVoteRequest vote
                      && vote.getPreVote()))) {
            call.request(1);
          } else {
            super.onMessage(message);
          }
        }
      };
    }
  }
}
