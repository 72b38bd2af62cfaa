/** The benchmark commands. Each runs on the main thread. */
package io.wimbrel.cli.bench;
