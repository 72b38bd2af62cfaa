package io.wimbrel.metadata.shard;

import io.wimbrel.metadata.shard.v1.ShardCommand;
import io.wimbrel.metadata.shard.v1.ShardCounters;
import io.wimbrel.metadata.shard.v1.UpdateEpochs;
import io.wimbrel.metadata.shard.v1.WriteResult;
import io.wimbrel.metadata.store.ReadPurpose;
import io.wimbrel.protocol.v1.AppendChunksRequest;
import io.wimbrel.protocol.v1.PutFilesRequest;
import io.wimbrel.protocol.v1.RepairCommit;

/** Routes each committed command to its implementation. */
final class CommandDispatcher {
  private final ApplyContext context;
  private final RequestTable requests;
  private final ChunkDeletion deletion;
  private final FileCommands files;
  private final DeleteCommands deletes;
  private final SettingsCommands settings;
  private final UploadCommands uploads;
  private final PieceCommands pieces;
  private final OwnerTable owners;

  CommandDispatcher(ApplyContext context) {
    this.context = context;
    var directories = new DirectoryTable(context);
    var chunks = new ChunkTable(context);
    requests = new RequestTable(context, RequestTable.CAPACITY);
    deletion = new ChunkDeletion(context, directories, chunks);
    var writeOrder = new WriteOrderTable(context, WriteOrderTable.CAPACITY);
    var versions = new VersionTable(context, directories, deletion);
    files = new FileCommands(context, directories, chunks, versions, writeOrder);
    deletes = new DeleteCommands(context, versions, writeOrder);
    settings = new SettingsCommands(context, versions, files);
    uploads = new UploadCommands(context, directories, chunks, deletion, files, writeOrder);
    pieces = new PieceCommands(context, chunks);
    owners = new OwnerTable(context);
  }

  /** Applies command. repairPurpose selects a read counter and has no effect on the state. */
  CommandResult applyCommand(ShardCommand command, long logIndex, ReadPurpose repairPurpose) {
    // A restore advances the log index beyond every issued version and epoch, so both follow it.
    context.counters.setLastFileVersion(Math.max(context.counters.getLastFileVersion(), logIndex));
    context.minUploadPieces = command.getMinUploadPieces();
    context.maxRemovedChunks =
        command.getMaxRemovedChunks() == 0 ? Integer.MAX_VALUE : command.getMaxRemovedChunks();
    long timeMs = command.getProposedAtMs();
    context.proposedAtMs = timeMs;
    new ShardClock(context).applyReading(command.getClockReading());
    owners.initializeRows();
    return switch (command.getOperationCase()) {
      case PUT_FILES ->
          requests.applyOnce(
              command.getPutFiles().getHeader(), result -> putFiles(command.getPutFiles(), result));
      case DELETE_FILES ->
          requests.applyOnce(
              command.getDeleteFiles().getHeader(),
              result -> deletes.deleteFiles(command.getDeleteFiles(), result));
      case UPDATE_BUCKET_SETTINGS ->
          requests.applyOnce(
              command.getUpdateBucketSettings().getHeader(),
              _ ->
                  settings.updateSettings(
                      command.getUpdateBucketSettings(), command.getClockReading()));
      case UPDATE_OBJECT_LOCK ->
          requests.applyOnce(
              command.getUpdateObjectLock().getHeader(),
              _ -> settings.updateObjectLock(command.getUpdateObjectLock()));
      case EXPIRE_VERSIONS -> runCommand(() -> deletes.expireVersions(command.getExpireVersions()));
      case ADVANCE_CLOCK -> new CommandResult.Completed();
      case UPDATE_ATTRIBUTES ->
          requests.applyOnce(
              command.getUpdateAttributes().getHeader(),
              result -> files.updateAttributes(command.getUpdateAttributes(), result));
      case BEGIN_UPLOAD ->
          requests.applyOnce(
              command.getBeginUpload().getHeader(),
              _ -> uploads.beginUpload(command.getBeginUpload(), timeMs));
      case APPEND_CHUNKS ->
          requests.applyOnce(
              command.getAppendChunks().getUpload().getHeader(),
              _ -> appendChunks(command.getAppendChunks(), timeMs));
      case COMPLETE_UPLOAD ->
          requests.applyOnce(
              command.getCompleteUpload().getUpload().getHeader(),
              result -> result.setSavedFile(uploads.completeUpload(command.getCompleteUpload())));
      case ABORT_UPLOAD ->
          requests.applyOnce(
              command.getAbortUpload().getHeader(),
              _ -> uploads.abortUpload(command.getAbortUpload()));
      case EXPIRE_UPLOAD ->
          requests.applyOnce(
              command.getExpireUpload().getUpload().getHeader(),
              _ -> uploads.expireUpload(command.getExpireUpload()));
      case COMMIT_REPAIRS ->
          new CommandResult.Repairs(
              pieces.commitRepairs(
                  command.getCommitRepairs(),
                  logIndex,
                  command.getCommitRepairs().getCommitsList().stream()
                          .allMatch(RepairCommit::getAdoption)
                      ? ReadPurpose.RECONCILIATION
                      : repairPurpose));
      case REPORT_PIECES ->
          runCommand(() -> pieces.reportPieces(command.getReportPieces().getReportsList()));
      case UPDATE_HOST_STATUSES ->
          runCommand(() -> pieces.updateHostStatuses(command.getUpdateHostStatuses()));
      case CLOSE_SUBSCRIBER ->
          requests.applyOnce(
              command.getCloseSubscriber(),
              _ -> uploads.closeSubscriber(command.getCloseSubscriber().getSubscriberId()));
      case PURGE_CHUNKS -> runCommand(() -> deletion.purgeChunks());
      case COUNT_FILES -> runCommand(() -> new UsageTable(context).countFiles());
      case REPORT_USAGE ->
          runCommand(() -> new BillingTable(context).applyReport(command.getReportUsage()));
      case ACCRUE_USAGE -> new CommandResult.Accrual(new BillingTable(context).accrueUsage());
      case UPDATE_EPOCHS -> updateEpochs(command.getUpdateEpochs(), logIndex);
      case OPERATION_NOT_SET ->
          throw new IllegalStateException(
              "log entry " + logIndex + " has a command that this version does not support");
    };
  }

  private void putFiles(PutFilesRequest request, WriteResult.Builder result) {
    owners.admitChunks(
        request.getHeader(),
        request.getFilesList().stream().flatMap(file -> file.getChunksList().stream()));
    files.putFiles(request, result);
  }

  private void appendChunks(AppendChunksRequest request, long timeMs) {
    owners.admitChunks(request.getUpload().getHeader(), request.getChunksList().stream());
    uploads.appendChunks(request, timeMs);
  }

  private static CommandResult runCommand(Runnable command) {
    command.run();
    return new CommandResult.Completed();
  }

  private CommandResult updateEpochs(UpdateEpochs command, long logIndex) {
    ShardCounters.Builder counters = context.counters;
    var previous = new CommandResult.Epochs(counters.getWriteEpoch(), counters.getMinimumEpoch());
    counters.setMinimumEpoch(
        Math.clamp(command.getMinimumEpoch(), previous.minimumEpoch(), previous.writeEpoch()));
    if (command.getAdvanceWriteEpoch()) {
      counters.setWriteEpoch(Math.max(previous.writeEpoch() + 1, logIndex));
    }
    var epochs = new CommandResult.Epochs(counters.getWriteEpoch(), counters.getMinimumEpoch());
    if (!epochs.equals(previous)) {
      context.traceChange(() -> ShardChanges.describeEpochs(epochs));
    }
    return epochs;
  }
}
