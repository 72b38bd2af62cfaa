/** Waits, concurrent calls, file trees and report pages. Stateless and blocking. */
package io.wimbrel.testkit.util;
