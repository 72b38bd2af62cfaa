package io.wimbrel.metadata;

import io.grpc.stub.StreamObserver;
import io.wimbrel.metadata.detection.FailureDetector;
import io.wimbrel.metadata.detection.SilenceConfirmer;
import io.wimbrel.protocol.node.AlertRegistry;
import io.wimbrel.protocol.rpc.Rpcs;
import io.wimbrel.protocol.v1.AlertList;
import io.wimbrel.protocol.v1.ConfirmationRequest;
import io.wimbrel.protocol.v1.DetectionStatus;
import io.wimbrel.protocol.v1.Empty;
import io.wimbrel.protocol.v1.MetadataNodeServiceGrpc;
import io.wimbrel.protocol.v1.SuspectHosts;
import java.util.concurrent.CompletableFuture;

/** The RPCs that every metadata node answers, leader or not. */
final class NodeRpcService extends MetadataNodeServiceGrpc.MetadataNodeServiceImplBase {
  private final SilenceConfirmer confirmer;
  private final FailureDetector detector;
  private final AlertRegistry alerts;

  NodeRpcService(SilenceConfirmer confirmer, FailureDetector detector, AlertRegistry alerts) {
    this.detector = detector;
    this.confirmer = confirmer;
    this.alerts = alerts;
  }

  @Override
  public void confirmSilentHosts(
      ConfirmationRequest request, StreamObserver<SuspectHosts> observer) {
    Rpcs.respond(observer, () -> confirmer.confirmSilence(request));
  }

  @Override
  public void delegateDetection(Empty request, StreamObserver<Empty> observer) {
    Rpcs.respond(
        observer,
        () -> {
          detector.acceptDelegation();
          return CompletableFuture.completedFuture(Empty.getDefaultInstance());
        });
  }

  @Override
  public void getDetectionStatus(Empty request, StreamObserver<DetectionStatus> observer) {
    observer.onNext(detector.getStatus());
    observer.onCompleted();
  }

  @Override
  public void listAlerts(Empty request, StreamObserver<AlertList> observer) {
    observer.onNext(AlertList.newBuilder().addAllAlerts(alerts.listAlerts()).build());
    observer.onCompleted();
  }
}
