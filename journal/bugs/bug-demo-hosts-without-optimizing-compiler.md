# The demo marked every host offline

Status: fixed

## Symptom

`DemoIT` failed twice. A few seconds after its outage, most running hosts were marked offline, returned, and were marked again. One run called 401 unavailable chunks safe.

## Cause

Short-lived local clusters started their hosts without the optimizing compiler, from when hosts only moved bytes. Hosts now compute contributions with the Vector API, which is then interpreted lane by lane. Each request blocked an event loop for seconds, and the warm-up took a core for over 20 s in every integration test. Servers and `cluster start` were not affected.

The demo counted only recoverable chunks as unsafe.

## Wrong guess

We blamed the machine's load and a recent change to the failure detector. The demo failed on 8 idle cores too; nobody had run it after contributions were added.

## Not explained

In one failed run, some of the 20 stopped hosts still did not count as offline after two quiet minutes. Three overloaded runs of that build did not repeat it. Neither did three outages during which the host process was paused for 11, 3 and 25 s: each was complete at the first check afterwards.
