/** The versions of the master key, and the chunk keys that they protect. Thread-safe. */
package io.wimbrel.protocol.keys;
