# Trial: a return-and-refund flow

## Method

A model that had not read the source built an application from the release archive and its manual alone, with a private
Maven repository. It read the source only afterwards. Everything ran on three shared cores, with TLS and tokens.

| Part | Built with |
|---|---|
| The request, its reply, and the search by customer | Spring Boot 4.2.1, the starter, and `@MailrunTest` |
| Scans by tracking number | Kafka 4.4.0 and `mailrun kafka --key` |
| The warehouse's inspection | A Python child workflow, and a Python sender |
| The refund and its confirmation | A mock provider that deduplicates by idempotency key, and posts each Standard Webhooks request twice |

The getting-started guide ran as one script of its code blocks, without the console's step. The flow ran on one node.

## What worked

The guide and the flow passed at the first attempt. No event was lost or repeated.

| Case | Result |
|---|---|
| A request is repeated | It gets the same reply, whether approved or refused |
| Every scan is produced twice, some before the claim | Each is read once, in order |
| No scan arrives | The return expires |
| `kill -9` during the refund, and a restart into a build that fails that step | The reset repeats the call with the same key, so the provider pays once. The confirmation, which had become a dead letter, is read |
| Four runs fail, and a scan arrives meanwhile | The resets complete all four. The key buffers the scan for the reset run |
| 24 variants of the Kafka properties, and 29 of the webhooks file | Each is read correctly or refused. An empty webhooks file defines no webhook |

## Findings

All of them concern finding the cause of a mistake.

| Finding, worst first | Change |
|---|---|
| The build that failed four runs logged nothing. Only the nodes logged it, and a developer often cannot read those logs. No process logged a step that keeps failing | The worker logs failed attempts and runs, with the rate limit that the leader already had |
| `mailrun list --status failed` had an empty column `PROBLEM`, so a repair needed one `describe` for each run | Listings over HTTP have the failure, shortened and without its stack trace |
| A mistyped pointer sent every Kafka record to the dead-letter topic, and the log said only "Forwarding 1 partitions" | The connector logs one dead letter for each reason in 10 s |
| The HTTP port in `mailrun.addresses` gave "no answer for 5000 ms", and a missing CA file "closed by the node" | A client or worker that has never reached the cluster names both settings |
| The client port in `MAILRUN_URL` printed the bytes `MRUN...`, and would have reported a change as an unknown outcome | The command line and Python name the port. An earlier attempt that failed otherwise still makes the outcome unknown |
| Without a token, the command line asked for an `Authorization` header | It names its option and variables |
| The test kit said "waits for [mailrun:child:...]" for an unregistered child, and "waits for [scan]" for a misspelled event | It names the unregistered workflow and the unread events |
| The manual did not say that a key buffers a late scan, how `mailrun dev` gets webhooks, or how to fake a child | It does |
| `make dist` trained the server's ahead-of-time cache, and then left it out of the archive | It does not train it. One run took 86 s instead of 202 s, under different loads |

The hint about the port and the CA file is not part of every connection's failure. It would then appear in each failover,
where it is wrong. The worker ends the log's period on its existing tick, so the simulator has no new timer.

## Not changed

- A request with a wrong port or without the CA file still takes its whole timeout of 15 s to fail.
- The connector starts without contacting Mailrun, so a wrong address or token shows only at the first record.
- Python passes on the HTTP API's message for a missing token, and `ssl`'s for a missing CA file.
- The webhooks file's message for an unknown setting has the line and the valid settings, but not the misspelled name.
- A worker logs failures without stack traces. They are in the history.
