/** Observation of file operations, for disk emulation and fault injection. */
package io.wimbrel.testkit.disk;
