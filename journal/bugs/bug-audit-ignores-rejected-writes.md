# The client audit ignored rejected conditional writes

Status: fixed

Found by a review of the tests and the journal (a model).

## How it showed

`scripts/audit` recorded nothing for a write that got 412 or 404, so a wrong rejection passed.

## Fix

A 412 is an operation that requires any other value, and a 404 a read of an absent key. Either is a violation for a write without a condition. A write without a definite answer can explain a rejection, once, and only if the old value is not read again.

## Cost

None.

## Test

`scripts/audit/test_linearizability.py` has wrong and right rejections, and compares the search with an exhaustive one on 20,000 random histories. The old search could not represent a rejection. No complete audit has run with the change.
