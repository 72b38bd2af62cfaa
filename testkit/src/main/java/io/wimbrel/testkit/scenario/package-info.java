/**
 * Runs scenario files: loads a namespace, sends traffic, injects faults and writes the report. One
 * thread runs the phases; each request and each fault has a virtual thread of its own.
 */
package io.wimbrel.testkit.scenario;
