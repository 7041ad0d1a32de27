# Attempts in doubt over HTTP

## Problem

The Python client reported a payment as refused, and a paused node stored it later: [for a key's next holder](bugs/sdk-01-refused-send-reaches-next-holder.md),
or [after a reset](bugs/sdk-02-refused-send-stored-after-reset.md). The Java client may take `run_closed` as final, because its attempts expire and its retries
carry their doubt. An HTTP request waits in a socket for any time, and is routed when the node reads it.

## Options

| Option | Result |
|---|---|
| An expiry and a doubt parameter on HTTP sends | Not built. A relative expiry starts only when the paused node reads the request, and an absolute one trusts the sender's clock. A send to a key would also have to name its holder |
| Settle only sends to a run | Wrong, because a failed run can be reset |
| No refusal settles an attempt | Chosen. It needs no change of the protocol, and holds for every HTTP client, so the API's reference states it |

The cost is an unknown outcome where 0.4.0 gave a refusal that was usually true.

## The same mistake elsewhere

| Client | Finding |
|---|---|
| The CLI's `send` and `send-batch` | Correct. They never repeat a change that may have arrived |
| The CLI's bulk commands | They took a repeated batch's refusal as the outcome. The first fix still listed such runs under "Refused", and counted a run that the lost attempt had terminated as "closed meanwhile". They now count as `unknownCount` |
| `cluster init --wait` | It reported a retry's refusal. It now exits with 4 |
| The console | The send dialog kept the earlier attempt, but showed only the refusal. Its bulk actions were as the CLI's; no browser test covers their new count |
| A proxy's 504 with a JSON `code` | Python took it for a node's refusal. Among the server errors, only a node's 503 is one |
