/** The configuration file and strict JSON input. All types are immutable. */
package io.wimbrel.protocol.config;
