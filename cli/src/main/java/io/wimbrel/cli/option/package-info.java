/** Options that the commands of all packages share. */
package io.wimbrel.cli.option;
