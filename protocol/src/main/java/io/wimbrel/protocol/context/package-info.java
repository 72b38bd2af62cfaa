/** Assembles the configuration, credentials and clients of one process. */
package io.wimbrel.protocol.context;
