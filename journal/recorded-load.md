# Load estimates in the map

## Problem

Two added nodes once got no replica for three minutes, while the controller kept changing. Under load, each new controller balanced nothing for 40 s, so
as not to undo what its predecessor had done about skew. That cause is from reading the code; the episode was not reproduced on real processes.

## Options

Only the last was built.

| Option | Assessment |
|---|---|
| Fill empty nodes during the warm-up | They stop being empty with their first replica. |
| Balance on the first few samples | A change of controller often comes with a stall, and moves that followed stalls were a [bug](placement.md#what-went-wrong). |
| Send the estimates to the other controllers | A new message and state, which a restart of all loses. |
| **Record each partition's ratio in the map** | Chosen. |

The warm-up needs only the ratios on which the placement rests. They are written with a change of the map that happens anyway, and only if they
differ by over 3%, which is below the noise that the planner ignores. A partition costs 6 bytes. A map from 0.3.0 has none, and keeps the warm-up until they are recorded.

A controller still needs 30 samples to change an estimate, so a new skew goes unnoticed while controllers keep changing.
