/**
 * The host's side of the piece protocol. Connection state belongs to one event loop; an exchange
 * may be answered from any thread.
 */
package io.wimbrel.host.server;
