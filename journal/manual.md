# Rewriting the manual

## Problem

The manual had about 63,000 words in 32 flat pages, without a reading order or a glossary. Earlier edits had kept it short by packing
conditions and constants into each sentence, so some could be understood only with the code open. First steps stood beside the rules for
data of 0.1.0. An [independent check](check-of-operations-and-fleet.md#what-misled-a-newcomer) also listed statements that had misled it.

## Options

| Option | Result |
|---|---|
| Cut a third of the words everywhere | Not done. The text had little repetition, so that would have deleted limits, formats and reasons that still hold, or compressed it further |
| **Separate the pages by reader, and write each rule out** | The guide's pages went from 17,900 to 12,300 words. The whole manual grew to about 73,000, so the goal of a third fewer words is missed |

The counts are from `wc -w`, and omit the pages on features that were added at the same time. Exact rules, value mapping, earlier releases and
measurements moved from the guide to the reference. Records of particular commits moved to [the journal](figures-from-the-manual.md).

To find lost facts, a script compared all code spans and quantities of the old pages with the new ones. Every quantity was still present. That
does not show that each kept its condition, which only reading does.

## Errors in the old text

| Statement | Correction |
|---|---|
| The table of routes asked for `admin` to cancel, terminate, resume, reset, hold timeouts and resolve dead letters | `operate` suffices, as `openapi.yaml` says |
| The simulator rotates through all scenarios but six | The default rotation also omits most scenarios for keys, limits, replies, resets, erasure, the feed, continuous backups, zones and regions |
| Neither cancellation nor termination reaches children | A close policy does |
| Erased data leaves backups when they expire | Later backups share the old base, so it takes about three days with the default settings |
| Nothing said that `acceptDataLoss` is a query parameter, or that a backup's run count includes keys | Both are stated |

## A wrong guess

The old text said that a slow leader that sends a snapshot hands over "after a stall of 3 s". I first wrote that out as a stall of the transfer.
`FitnessMonitor` shows that it is the node's own latency. Expanding a terse sentence adds claims, and I checked only those that I doubted against the code.
