/** Keys, certificates and secret files. All types are immutable. */
package io.wimbrel.protocol.security;
