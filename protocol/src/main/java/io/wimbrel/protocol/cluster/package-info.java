/** A cached view of the cluster group. Snapshots are immutable; the view is thread-safe. */
package io.wimbrel.protocol.cluster;
