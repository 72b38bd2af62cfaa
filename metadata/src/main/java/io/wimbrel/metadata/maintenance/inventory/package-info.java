/**
 * Compares the hosts' listings with the chunk table, to reconcile them, collect garbage and reclaim
 * space. Each pass blocks on its own thread.
 */
package io.wimbrel.metadata.maintenance.inventory;
