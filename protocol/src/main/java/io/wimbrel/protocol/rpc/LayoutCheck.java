package io.wimbrel.protocol.rpc;

import io.grpc.ClientInterceptor;
import io.grpc.Metadata;
import io.grpc.ServerCall;
import io.grpc.ServerCallHandler;
import io.grpc.ServerInterceptor;
import io.grpc.Status;
import io.grpc.stub.MetadataUtils;
import io.netty.channel.ChannelPipeline;
import io.wimbrel.codec.MasterKey;
import io.wimbrel.protocol.config.ClusterConfig;
import io.wimbrel.protocol.node.Role;
import io.wimbrel.protocol.security.MasterKeyFiles;
import java.nio.file.Path;
import java.util.HexFormat;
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

  private static final String KEY_ID_PREFIX = " master_key_id=";

  /**
   * Describes the settings that cannot change after a cluster is created, with the id of the first
   * master key if credentials_directory has that. It reveals no secret.
   */
  public static String describeLayout(ClusterConfig config) {
    MasterKey firstKey =
        MasterKeyFiles.readKeys(Path.of(config.credentialsDirectory()))
            .get(MasterKey.FIRST_VERSION);
    return "shard_count=%d data_pieces=%d total_pieces=%d%s"
        .formatted(
            config.shardCount(),
            config.dataPieces(),
            config.totalPieces(),
            firstKey == null
                ? ""
                : KEY_ID_PREFIX + HexFormat.of().toHexDigits(firstKey.computeId()));
  }

  /** Either side may lack the master key. */
  private boolean isCompatible(String callerLayout) {
    return layout.equals(callerLayout)
        || layout.startsWith(callerLayout + KEY_ID_PREFIX)
        || callerLayout.startsWith(layout + KEY_ID_PREFIX);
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
    if (callerLayout != null && isCompatible(callerLayout)) {
      return next.startCall(call, headers);
    }
    call.close(
        Status.PERMISSION_DENIED.withDescription(
            "the caller is configured with " + callerLayout + ", but the cluster with " + layout),
        new Metadata());
    return new ServerCall.Listener<>() {};
  }
}
