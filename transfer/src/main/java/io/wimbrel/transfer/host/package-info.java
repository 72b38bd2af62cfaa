/**
 * The client of the piece protocol. Public classes are thread-safe; all state of a host's
 * connection belongs to one event loop.
 */
package io.wimbrel.transfer.host;
