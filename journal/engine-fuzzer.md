# Fuzzing the engine

## Problem

An exception while a command is applied stops every replica, again after each start. No trigger was known, but the property tests only
generated plausible commands.

## Options

| Option | Verdict |
|---|---|
| Random commands from their descriptors | Nearly all fail at the run ID, instance or position, and reach no rule |
| A coverage-guided fuzzer | Needs an agent and a corpus in the build, and its runs are not repeatable from a seed |
| **Mutate the commands of `FeatureWorkload` just before each is applied** | Chosen. A mutation has the right fence, and meets runs and keys in every state. The workload then goes on with the result, so outboxes, purges and restores see it too |
| Catch the exception in `Applier` and refuse the command | The record may be half changed, and a damaged disk throws the same exceptions on one replica only |

## Results

The first run failed in all 24 seeds: a lookup with an empty reference ID threw in `EventList`. Only a node may send that query, and none does.
After that fix, 174 seeds passed. New fields later shifted its mutations, and seed 6 found [another bug](bugs/resend-starts-reserved-id.md).
A run of 600 further seeds did not finish within 400 s on four busy cores, and has no result.

Commands that only a node may send are not mutated, since their fields state facts about other runs. A prefetch then ignored every
`RuntimeException`, which [hid the failures of the store](bugs/storage-prefetch-hides-store-failures.md).
