/** The piece locations of a chunk, and the choice of the piece indexes that a repair builds. */
package io.wimbrel.protocol.chunk;
