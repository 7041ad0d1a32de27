# Python's values and the Java SDK's cases

## Problem

The Python package was written after the Java SDK's bugs had been fixed, and repeated many of them: its check trusted `==`, skipped values between runs, and let
`fromisoformat` round. `clients/value-cases.json` now holds the rules that both codecs share, and `SharedValueCasesTest` and `test_shared_values.py` run it.

## Stricter rules and old histories

A handler encodes and decodes again in each replay, so a stricter rule would park runs that 0.4.0 had recorded.

| Option | Result |
|---|---|
| Strict everywhere | A history with an untyped `Decimal` in a loop's state or a send no longer replays |
| A codec version in the history, as Java has | Not built. The sidecar's values bypass `CodecRecord`, and during an upgrade workers of both releases write to one generation |
| A version marker at the first decoding of a union | Not built. It adds an entry to such runs, and workers of 0.4.0 would decline them during an upgrade |
| After a failure of the new rules, ask whether the handler replays, and if so apply those of 0.4.0 | Chosen. It costs nothing unless a value fails. Java's check of transfers works alike |

A new failure of `send` or `start_child` must park the run. If it raised, a handler could catch it and go on, and the replay, being lenient, would then send. Failures that
0.4.0 raised are still raised, for the same reason in reverse.

One run was recorded by the real 0.4.0 worker with a rounded input, a misread union, untyped `Decimal`s in a step, a send, a scope and a loop, a changed child input, a repeated key
and an exception named `Cancelled`. The new worker completed it with the same values.

**Which replays may be lenient.** At first every replay was. So after a deploy had changed `Paid`, an event that was once a valid `Paid` became `Voided`, as if 0.4.0 had misread it.

| Option | Result |
|---|---|
| Park in both cases | Not built. Runs of 0.4.0 would park at the upgrade |
| A flag in each entry | Not built. It costs bytes in every entry, and a wait that 0.4.0 opened says nothing about who read its event |
| The first commit of a generation says which host wrote it | Not built. It misses long runs from 0.4.0, and old workers that take over |
| **Each commit of a strict host has a flag, and the run records since which position all had it** | Chosen. Any other commit clears the position, so a mixed fleet parks nothing |

A replay is lenient only before `CodecRecord.strict_host_position`. That also ends the other lenient rules there. The two cases remain equal for events that were read before the last commit of a worker of 0.4.0,
or below state machine version 5. One case of `test_deploy_that_breaks_a_union_member_parks_the_replay` is expected to fail for that. The cost is 3 bytes in each commit of a Python worker.
A commit [lacks the flag](bugs/python-limit-parks-run-after-upgrade.md) if its execution was lenient at its position.

**Where the SDKs differ.** The first version of the shared cases expected both to refuse a `Decimal`, an enum or a time in an untyped field of a value for another run. Java sends those, and
refuses them only in what a run records for itself. Python refuses both, and the cases are marked `recordedOnly`. Java now refuses the decimal too: it arrived as a `Double`, an `Integer` or a `BigDecimal`,
depending on its digits. An enum or a time always arrives as its string, which working programs rely on, so those stay.

## The Java SDK's cases in Python

The files are in `bugs/`. "Once" marks a case that ran against a real node, but is not in the tests because it takes long or depends on time.

| Java's case | Python at d1846202 | Test |
|---|---|---|
| handlers-01, new-generic-element-loses-fields: `equals` hides a lost field | **Failed** for an attribute that is no field, and for a subclass in an untyped value | `test_attribute_that_is_no_field_is_not_lost`, shared cases |
| handlers-21: a value changes between runs | **Failed** | Shared cases |
| new-unchecked-types-change-values, new-map-key-changes | **Failed** for `Decimal`, enum members and repeated keys. Integer keys held | Shared cases |
| new-timestamp-loses-microseconds, new-date-pattern-ignores-offset | **Failed:** nanoseconds were dropped, a date became midnight, and its offset became a time | Shared cases |
| A number that its type cannot hold | **Failed** for `1e-999` | Shared cases |
| handlers-16: an old build reads an added null field | **Failed:** the run parked | Shared cases |
| handlers-17, new-type-id-reaches-unrelated-field: members of a union | Held with a tag, **failed** without | `test_malformed_member_is_not_read_as_another` |
| handlers-04, 08, 15: numbers as times, impossible days, the order of a map | Held | Shared cases |
| handlers-06, new-lazy-hash-code-parks-run: caches | Held for a `cached_property`. A cache in a plain attribute is now refused, with that remedy | `test_attribute_that_is_no_field_is_not_lost` |
| new-object-graph-comparison-never-ends | Held | `test_cyclic_value_is_refused` |
| handlers-19: an exception's text throws | **Failed** beyond `__str__` | `test_exception_ends_its_step` |
| handlers-18: a suspension passes a resource | Held | Conformance |
| handlers-02, 14: a deploy versions a live loop, or removes a timeout | Held | Once |
| k8, upgrade-13: a changed type, and a caught decoding error across a deploy | Held, except as above | Conformance |
| new-retried-step-loses-dead-letter, new-parallel-error-drops-results | Held | `test_steps.py` |
| k9: a thread's local value reaches another run | **Failed** | `test_thread_local_value_ends_with_its_execution` |
| A step's own thread reads a payload | **Failed** | `test_threads_of_a_step_read_a_payload` |
| workers-01: a step kills its process | Held. The run parked after 8 exits, and spared the next worker | Once |
| workers-02, 05: closing during parallel steps, before an at-most-once step | Held | Once |
| workers-12: `current_time` | Held without a pause | Once |
| clients-05: a refusal settles a lost attempt | **Failed** | `test_refusal_does_not_hide_an_unknown_attempt` |
| clients-10, new-unjoined-address-blocks-client: several addresses of a name | **Failed** if the first accepted connections | `test_next_address_of_a_host_is_tried` |
| reports-04: the next URL | **Failed** after a proxy's 404 | `test_unusable_url_is_skipped` |
| clients-16: a slow link | **Failed** | `test_timeout_applies_to_each_chunk_of_an_upload` |
| clients-07, 09: a refused token or certificate | Held | `test_wrong_credentials` |
| reports-06: a token file in UTF-16 | Held. An empty one was not named | `test_token_file_as_editors_save_it`, `test_empty_token_file_is_named` |

Not run: the cases of the node's ports, of pipelining and of Java's annotations, which Python lacks; those of dispatch and connections (workers-03, 04, 06 to 11; handlers-03, 05, 12, 13), whose code is the
sidecar's Java worker; and those of the test kit. Build IDs have entries of their own.

## Threads

Python cannot list a thread's local values, so each thread now executes one job, and starts its successor. Java dropped that design for its cost. A connection in a `threading.local` is opened again for each task.

`measure_cost.py`'s load ran alternately on both releases, three times, on three cores of a busy machine. The figures include the stricter checks and the copies of the context, which were not measured separately.

| CPU of the Python process | 0.4.0 | With these fixes |
|---|---|---|
| A step, in runs of 100 | 307 to 316 µs | 375 to 394 µs |
| An event and its step, one task each | 822 to 1,033 µs | 1,300 to 1,400 µs |

## Nanoseconds: refusing them was wrong

The first fix refused a time with more than six fractional digits. The tester of the fix sent
`Instant.now()` from Java, which has nine on Linux, and 0 of 10 Python runs read their payment,
against 10 of 10 on 0.4.0. Options: truncate and document it (a forwarded time then changes without
an error, which is the bug that was fixed); keep refusing, with an upgrade step (breaks plain use
across the two languages); decode to a subclass of `datetime` that carries the digits. The last was
chosen: the handler sees a `datetime`, and an unchanged value is encoded as it came.
