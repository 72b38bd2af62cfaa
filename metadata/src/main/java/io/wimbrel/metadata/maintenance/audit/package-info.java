/**
 * Samples pieces to find hosts that have lost them, and quarantines and releases those hosts. Each
 * job blocks on its own thread.
 */
package io.wimbrel.metadata.maintenance.audit;
