"""Decides which failed requests the manual permits."""

import collections

# The time after an outage for elections and for the detection of returned hosts.
RECOVERY_S = 10
CONFLICT_MESSAGES = ("was overwritten or deleted", "changed during the request")
WRITE_ACTIONS = {
    "put_object",
    "put_conditionally",
    "put_with_append_key",
    "upload_parts",
    "delete_object",
    "copy_onto_source",
}

# error_code and error_message are None after a success.
Request = collections.namedtuple("Request", "start end action key error_code error_message")
# An interval without any host, without any gateway, or without a majority of the metadata nodes.
Outage = collections.namedtuple("Outage", "start end")


def find_unexplained_failures(requests, outages):
    """An outage explains a failure at its time, but not that of a request which went on to outlast the recovery."""
    return [
        request
        for request in requests
        if request.error_code
        and not any(outage.start <= request.end <= outage.end + RECOVERY_S for outage in outages)
        and not is_copy_conflict(request, requests)
    ]


def is_copy_conflict(request, requests):
    """A copy onto its own key fails if another request changes that key meanwhile."""
    return (
        request.action == "copy_onto_source"
        and any(message in request.error_message for message in CONFLICT_MESSAGES)
        and any(
            other is not request
            and other.key == request.key
            and other.action in WRITE_ACTIONS
            and other.start <= request.end
            and request.start <= other.end
            for other in requests
        )
    )
