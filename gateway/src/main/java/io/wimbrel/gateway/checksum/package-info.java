/**
 * The checksum algorithms of the S3 API.
 *
 * <p>A running checksum belongs to one thread; everything else is immutable.
 */
package io.wimbrel.gateway.checksum;
