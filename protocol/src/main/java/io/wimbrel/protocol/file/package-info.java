/** File operations that survive power loss. They keep no state, and block the calling thread. */
package io.wimbrel.protocol.file;
