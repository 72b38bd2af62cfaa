"""Assertions that raise PromiseViolation."""

import contextlib
import traceback

from workload import REQUEST_ERRORS, get_error_code


class PromiseViolation(Exception):
    pass


@contextlib.contextmanager
def record_failure(name, workload):
    """Any exception fails the audit, which continues, so that the record is still checked."""
    try:
        yield
    except Exception as error:
        traceback.print_exc()
        workload.violations.append(f"{name}: {error!r}")


def require_equal(description, actual, expected):
    if actual != expected:
        raise PromiseViolation(f"{description} must be {expected!r:.200}, but was {actual!r:.200}")


def require_at_most(description, actual, maximum):
    if actual > maximum:
        raise PromiseViolation(f"{description} must be at most {maximum}, but was {actual}")


def require_error(expected_code, method, **request):
    require_equal(f"the error of {method.__name__} {request!r:.200}", try_request(method, **request), expected_code)


def try_request(method, **request):
    """Returns the error code, or None."""
    try:
        method(**request)
    except REQUEST_ERRORS as error:
        return get_error_code(error)
    return None
