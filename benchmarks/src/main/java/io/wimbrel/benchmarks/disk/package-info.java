/** A full host on an emulated hard disk. */
package io.wimbrel.benchmarks.disk;
