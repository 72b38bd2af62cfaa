/**
 * Encrypted backups of all metadata groups, and their restore. Every call blocks its thread; only
 * {@link io.wimbrel.metadata.backup.BackupSchedule} starts one.
 */
package io.wimbrel.metadata.backup;
