# A backup can hold the files of a deleted subscriber

Status: fixed

Found by a review of the code (a model).

## Symptom and cause

A backup copies the shards, and then the cluster group. If a subscriber emptied its bucket and was deleted in between, the backup had its files but no subscriber. After a restore nobody could read or delete them, and they were repaired forever.

## Fix

After the copy, the backup asks for subscribers deleted since it began. It copies their shards again, then the cluster group, and repeats the question. The file format already had a record that discards a group's earlier blocks.

## Rejected

- Copying the cluster group first: shards would name hosts and subscribers that it lacks, which is worse.
- Reviving the subscriber at restore: its name may belong to a new subscriber by then.

## Cost

A deletion during a backup adds one shard's size to the file. Deletions during six successive passes fail the backup, which raises its alert and is retried.

## Test

`MetadataBackupTest.copiesShardAgainWhoseSubscriberWasDeletedDuringBackup`, against a scripted leader. Without the fix the shard was exported once.
