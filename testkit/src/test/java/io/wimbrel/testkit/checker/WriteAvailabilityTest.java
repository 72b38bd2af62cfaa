package io.wimbrel.testkit.checker;

import io.wimbrel.protocol.v1.ClientCompleted;
import io.wimbrel.protocol.v1.ClientInvoked;
import io.wimbrel.protocol.v1.HostStatus;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class WriteAvailabilityTest {
  private final TestHistory history;

  WriteAvailabilityTest(@TempDir Path directory) {
    history = new TestHistory(directory);
  }

  @Test
  void rejectsFailedUploadWithThirtyWritableHosts() {
    history.startHostFault("hosts_offline", 1, 30);
    failOperation(ClientInvoked.Operation.PUT);
    history.assertViolations(Rule.WRITE_AVAILABILITY);
  }

  @Test
  void acceptsFailedUploadWithFewerWritableHosts() {
    history.startHostFault("hosts_offline", 1, 30);
    history.commitStatuses(31, 31, HostStatus.newBuilder().setOnline(true).setFull(true));
    failOperation(ClientInvoked.Operation.PUT);
    history.assertViolations();
  }

  @Test
  void acceptsFailedUploadWithNineWritableHostsOutsideOneProvider() {
    failUploadWithSecondProvider(9);
    history.assertViolations();
  }

  @Test
  void rejectsFailedUploadWithTenWritableHostsOutsideOneProvider() {
    failUploadWithSecondProvider(10);
    history.assertViolations(Rule.WRITE_AVAILABILITY);
  }

  @Test
  void rejectsFailedUploadAfterFalseDetections() {
    history.commitOnline(1, 50, false);
    failOperation(ClientInvoked.Operation.PUT);
    history.assertViolations(Rule.WRITE_AVAILABILITY);
  }

  @Test
  void rejectsFailedUploadAfterHostsHaveRecovered() {
    history.killProcesses("same", "host-0").run();
    history.advanceTime(11);
    failOperation(ClientInvoked.Operation.PUT);
    history.assertViolations(Rule.WRITE_AVAILABILITY);
  }

  @Test
  void rejectsFailedDeleteWithoutHostsAndOneMetadataNode() {
    history.killProcesses("same", "host-0");
    history.killProcesses("same", "metadata-1");
    failOperation(ClientInvoked.Operation.DELETE);
    history.assertViolations(Rule.WRITE_AVAILABILITY);
  }

  @Test
  void acceptsFailedWritesWithoutMetadataMajority() {
    history.killProcesses("same", "metadata-1", "metadata-2");
    failOperation(ClientInvoked.Operation.PUT);
    failOperation(ClientInvoked.Operation.DELETE);
    history.assertViolations();
  }

  @Test
  void rejectsDeleteThatFailsLongAfterOutage() {
    failLongAfterOutage(ClientInvoked.Operation.DELETE);

    history.assertViolations(Rule.WRITE_AVAILABILITY);
  }

  @Test
  void acceptsUploadThatFailsLongAfterOutage() {
    failLongAfterOutage(ClientInvoked.Operation.PUT);

    history.assertViolations();
  }

  private void failUploadWithSecondProvider(int writableCount) {
    history.commitStatuses(1, 30, HostStatus.newBuilder().setOnline(true).setProviderId(1));
    history.commitStatuses(31, 60, HostStatus.newBuilder().setOnline(true).setProviderId(2));
    history.startHostFault("hosts_offline", 31 + writableCount, 60);
    failOperation(ClientInvoked.Operation.PUT);
  }

  private void failLongAfterOutage(ClientInvoked.Operation operation) {
    int operationId = history.invokeOperation(operation, "");
    history.killProcesses("same", "metadata-1", "metadata-2").run();
    history.advanceTime(71);
    history.completeOperation(operationId, ClientCompleted.Outcome.FAILED, "");
  }

  private void failOperation(ClientInvoked.Operation operation) {
    history.completeOperation(
        history.invokeOperation(operation, ""), ClientCompleted.Outcome.FAILED, "");
  }
}
