# A partition without a majority delays large sends to healthy partitions

Found by the tester of a fix, a model, on the code of 0.5.0. It is a regression of e76ba170.

Status: open; no fix was tried

## How it showed

A leader had one healthy partition, and one without a majority that got three sends of 1 MiB. Such a send to the healthy one took about 1 s, until the other leadership ended, in place of 0.02 s. Small sends were not delayed.

## Cause

`ProposalWindow` has one window for each size class of the whole node. Letting each partition have one command in its log whatever the window holds would end that.
The earlier bug was worse: large sends delayed and displaced all small ones.

## Test

`ProposalWindowTest.unansweredSendsOfOnePartitionDelayNoLargeSendOfAnother`, which is expected to fail.
