/**
 * Checks a recorded history against the guarantees in docs/guarantees.md. It depends on the event
 * schemas only, and shares no code with the system that it checks. A check is confined to one
 * thread. Times are nanoseconds of the history's clock.
 */
package io.wimbrel.testkit.checker;
