/**
 * Deliberately faulty variants of the production nodes, which show that each history check can
 * fail. A defect is injected on the main thread, before the node starts.
 */
package io.wimbrel.cli.variants;
