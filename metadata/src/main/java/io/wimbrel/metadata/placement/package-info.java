/**
 * Decides which metadata nodes hold and lead each group. Classes state their own threading rules.
 */
package io.wimbrel.metadata.placement;
