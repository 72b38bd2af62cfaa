/**
 * Reads again the pieces that do not count, or that a repair could not reach, and reports what it
 * finds. Each job blocks on its own thread.
 */
package io.wimbrel.metadata.maintenance.recheck;
