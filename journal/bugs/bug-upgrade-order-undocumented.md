# The manual misstated when the feature level rises

Status: fixed

It is fixed in the manual.

Found by the tester of the client record (a model). The level rose to 3 while two host processes still ran 905709d, although the manual said that it waits for every process. No request failed, but an operator who upgrades the hosts last can no longer return to the old build at that point.

The code is right: hosts are untrusted and often absent, so they must not hold back a level, and the piece protocol negotiates with each. The manual now says to upgrade hosts first. There is no test, because no behaviour changed.

The same tester saw that a copy onto its own key with `If-Match` rewrites the data, which the manual now says too.
