# Single quotes became part of a setting

Found by an independent tester, a model, at d1846202 (reports/27, and its leads). Promise: HOOK-4, SEC-9.

Status: fixed

## How it showed

With `key-prefix = 'dhl/'`, events were queued under a key that no run claims. A hash on two lines of `tokens.conf` lost its prefix, `prefix="eu/"` kept its quotes, and the key `17.0` was not `17`.

## Cause

`SettingsFile` knew only double quotes and `#`. `TokenTable` let the last line win.

## Fix

An unquoted value with the quotes, comments, terminator or `${...}` of another format is refused with its line, in every settings file. So are a repeated hash, a quoted prefix, and a numeric key with a fraction. `add-token` refuses a prefix without a separator (K33).

Not changed, since no fix exists:

- K32. A sender that signs no ID can post one body twice on purpose. That request and a captured one with another header have the same signed bytes, so deduplicating by the body would drop real events.
- K33. A worker without a prefix is trusted with all runs, so the links that it creates are intended.
- K34. A file that is being written lacks lines, like one that revokes them. Applying the revocations of an invalid file would lock everyone out during an ordinary edit.

## Test

`ServerSettingsTest`, `ReloadableTest`, `StandardWebhooksTest.numericKeyMustBeAnInteger`.

## Cost

A value that really has such text needs double quotes.
