/**
 * The cluster group: hosts, subscribers, settings and the scheduler lease. ClusterTables is guarded
 * by its state machine's lock.
 */
package io.wimbrel.metadata.cluster;
