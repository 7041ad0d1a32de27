# A location that is slower than the cluster gets no backup at all

Found in [the run on 204 machines](../fleet-0.5.0.md), at ef7a4d81. Promise: the age of the newest backup.

Status: fixed while the location takes one chunk of every node in 10 s

## How it showed

After 21 million runs had started within a minute, no backup ended for over ten minutes. Every attempt failed with "no answer within 10000 ms" or `SlowDownWrite`.
The location was two machines with MinIO, one of which lost half its CPU to its host. With `backup-rate` at 1 MiB and another machine as the location, a full copy took two minutes.

## Cause

Each node began eight uploads of 2 MiB at once, 3.3 GB in all. Each got so little bandwidth that it timed out, and was repeated twice.

## Fix

An export begins with one upload, and adapts the number to their duration (`UploadWindow`). Longer timeouts were not built: they would only move the limit, and delay every failure.

## Test

`UploadWindowTest`, in a model of shared bandwidth. With a fixed window of eight, two of its cases would need 64 and 32 s for an upload.

## Cost

An export reaches eight uploads after about 30 chunks, and does not read ahead during the first.
