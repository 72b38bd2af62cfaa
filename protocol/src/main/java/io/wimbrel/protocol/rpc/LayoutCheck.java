package io.wimbrel.protocol.rpc;

import com.google.common.hash.Hashing;
import io.grpc.ClientInterceptor;
import io.grpc.Metadata;
import io.grpc.ServerCall;
import io.grpc.ServerCallHandler;
import io.grpc.ServerInterceptor;
import io.grpc.Status;
import io.grpc.stub.MetadataUtils;
import io.netty.channel.ChannelPipeline;
import io.wimbrel.protocol.config.ClusterConfig;
import io.wimbrel.protocol.node.Role;
import io.wimbrel.protocol.security.Credentials;
import java.util.List;
import java.util.stream.Stream;

/**
 * Rejects calls from a process whose layout differs: the settings that stored data depends on. Such
 * a process would write unreadable chunks, or report intact pieces as corrupt.
 */
public record LayoutCheck(String layout, NetworkInterceptors delegate)
    implements NetworkInterceptors, ServerInterceptor {
  private static final Metadata.Key<String> LAYOUT_HEADER =
      Metadata.Key.of("wimbrel-layout", Metadata.ASCII_STRING_MARSHALLER);

  /** Describes the settings that cannot change after a cluster is created. It reveals no secret. */
  public static String describeLayout(ClusterConfig config, Credentials credentials) {
    String keyId =
        Hashing.hmacSha256(credentials.getMasterKey())
            .hashUnencodedChars("key id")
            .toString()
            .substring(0, 16);
    return "shard_count=%d data_pieces=%d total_pieces=%d master_key_id=%s"
        .formatted(config.shardCount(), config.dataPieces(), config.totalPieces(), keyId);
  }

  @Override
  public List<ClientInterceptor> getClientInterceptors(Role targetRole) {
    var headers = new Metadata();
    headers.put(LAYOUT_HEADER, layout);
    return Stream.concat(
            Stream.of(MetadataUtils.newAttachHeadersInterceptor(headers)),
            delegate.getClientInterceptors(targetRole).stream())
        .toList();
  }

  @Override
  public List<ServerInterceptor> getServerInterceptors() {
    return Stream.concat(Stream.of(this), delegate.getServerInterceptors().stream()).toList();
  }

  @Override
  public void configureHostConnection(ChannelPipeline pipeline) {
    delegate.configureHostConnection(pipeline);
  }

  @Override
  public <Q, R> ServerCall.Listener<Q> interceptCall(
      ServerCall<Q, R> call, Metadata headers, ServerCallHandler<Q, R> next) {
    String callerLayout = headers.get(LAYOUT_HEADER);
    if (layout.equals(callerLayout)) {
      return next.startCall(call, headers);
    }
    call.close(
        Status.PERMISSION_DENIED.withDescription(
            "the caller is configured with " + callerLayout + ", but the cluster with " + layout),
        new Metadata());
    return new ServerCall.Listener<>() {};
  }
}
