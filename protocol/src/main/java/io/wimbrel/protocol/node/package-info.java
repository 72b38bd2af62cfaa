/** What every role needs to run as a process. All types are thread-safe. */
package io.wimbrel.protocol.node;
