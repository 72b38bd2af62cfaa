/** The wimbrel command: argument parsing and output. Commands run on the main thread. */
package io.wimbrel.cli;
