# Incident history, traffic and capacity

## Problem

Five minutes after an outage a new browser showed no trace of it: the only history was an array in the page. No log named the hosts or files, and nothing reported space or traffic.

## Where the history lives

Only the chosen options were built.

| Option | Assessment |
| --- | --- |
| Prometheus | Optional, and its labels must not name hosts or files. |
| Memory of the process that serves the dashboard | Differs between processes, and is lost in the failures that it should describe. |
| Bounded series in the cluster group (chosen) | One command and one table for all five series. It changes no cluster version, so it wakes no poller. |

The recorder reads the last entry of each series, applies one observation, and writes to its own node, which refuses unless it leads. So a new leader continues an open incident without a handover. It samples with the code behind `status`, including the test for unknown health.

## What an incident is

The first rule was: open when a chunk is at risk, close when none is. Working through production's figures broke it in four ways, each now a case in `IncidentRulesTest`.

- Under churn, an upload with 20 pieces often loses one for a moment, which would evict real incidents. Risk alone needs two consecutive samples.
- One permanently lost chunk would keep an incident open for ever and hide every later outage. A new outage now ends it.
- The backlog never reaches 0 under churn. An incident ends at its earlier backlog, or 1% of its peak.
- An outage is committed in several batches, and a sample between two can look safe. Hosts carry the time of their first unanswered probe, so later batches join and reopen the same incident.

## Space and traffic

Workers know repair bytes, but not clients' or audits', and not all at one place. Hosts therefore report counters by class in their probe answers. They are untrusted, so the figures decide nothing.

We first meant to read space from the host records. Those change only by 1% of the capacity, 12 GB on a planned host, so a small cluster would have shown 0. `capacity` uses the leader's last probe answers; the alert uses the records, which are precise when space is low.

Surplus has no figure by provider: a chunk with 33 live pieces has three too many, but no particular three.

## Dashboard

Back and reload use `history.state` rather than the URL, so that file names stay out of links.

One run used Chromium over HTTPS, 5,000 hosts and 300 files, on an 8-core machine shared with other work. First 400 hosts failed, then 3,250 more for 30 s. It recorded two incidents with exactly those host counts, and both survived killing the leader. The polled queries took medians of 21 to 67 ms, and at most 1 s.

Reviewing that run showed three faults. An expanded incident pushed its own figures out of view. One unknown second greyed five minutes of the week's chart. And a link to 3,250 hosts exceeds the 1,024 parameters after which Netty's query decoder silently stops.
