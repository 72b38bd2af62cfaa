# Operator commands and the dashboard in an outage

## Problem

The commands had been tested on 60 hosts and a few files. To find what an operator would miss, each
was run on two clusters:

- **Large:** `scenarios/mass-outage.json` (5,000 hosts, 500,000 chunks) with 720 hosts offline, 30
  slow and 20 full. Repair saturated the 8-core AMD EPYC VM, which also ran the commands.
- **Small:** the [six-machine deployment](deployment-trial.md), with 40 hosts and 41 files.

## Times

One sample each, except the API's `status` (111 samples).

| Query | API, large | Command, large | Command, small |
| --- | --- | --- | --- |
| `status` | median 55 ms, at most 325 | 10.5 s | 3.8 s |
| `health` | 125 ms | 8.5 s | |
| `files` | 200 ms | 7.8 s | 3.4 s |
| `explain` | 325 ms | 10.9 s | 3.4 s |
| `impact`, one provider | 480 ms | 8.9 s | 3.2 s |
| All hosts | 111 ms | 6.6 s | |

A command's time is JVM start-up. It loads about 6,800 classes, and no library dominates. Options, on
an idle 2-core VM, alternated:

| Option | `status`, s | Creation |
| --- | --- | --- |
| None | 2.7-3.1 | |
| **Chosen:** dynamic class data archive | 1.5-1.8 | 6.9 s, 42 MB |
| AOT cache | 1.3-1.6 | 14.3 s, 61 MB |

Creating the archive automatically was rejected: the 4 s would fall on someone's first command,
perhaps in an outage, and a first command such as `init` would archive the wrong classes. It is a step
of the deployment guide, so a checkout does not gain from it.

With one metadata node paused, `status` and `explain` wait 3 s for it. With two, `status` fails after
20 s, and `metadata status` still answers.

## Wrong answers, found by reading the code

- Chunks that are unavailable after checksum mismatches were missing from `status`,
  `files --unavailable` and `explain`, which looked only at health. The runbook sent operators there.
- `explain` called a chunk healthy while it waited to leave a draining host.
- The first line of `status` omitted unavailable chunks whenever others were at risk.
- The dashboard refreshed all panels together, so one slow query froze the status without a sign. The
  server also ran its queries to the cluster group one at a time.

## The token

The demo printed the admin token in a URL fragment. A fragment reaches no server or referrer, but it
stays in terminal and CI logs, and can stay in the browser's history. A single-use code in the URL
would keep the one-click link, at the cost of server state. The demo now prints the token's path, and
the page ignores fragments. The browser test therefore signs in through the form. It found at once
that a late 401 for a mistyped token discarded the correct one.

## Monitoring

Grafana was not available from Debian or conda-forge, so its dashboard has never been rendered.
Prometheus scraped a live cluster through an outage instead: all 14 panel queries returned series,
and all 6 rules evaluated. Each rule has a `promtool` test, and each alert name a runbook section.

## Scenario files

48 rewritten forms of `mass-outage.json` went through the scenario parser. None was misread: 32 gave
the expected scenario, 2 had a value changed on purpose, and 14 were rejected with a message.
