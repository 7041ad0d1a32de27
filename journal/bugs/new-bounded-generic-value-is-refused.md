# A value of a generic class with a bound cannot be sent

Found by an independent tester, a model, at c182902c. ea95f00 does not have it.

Status: fixed

## Promise

VALUE-2, and that a program that follows the docs of ea95f00 keeps working.

## How it showed

The event's key has the `TypeToken` of `Envelope<Payment>`, with `record Envelope<T extends Message>(String id, T body)` and a concrete
`Message`. `MailrunClient.send` throws "value.body changes from Payment to Message", and `context.send` parks its run, in 2 of 2 runs.
The value would not change.

```sh
MAILRUN_HOME=$PWD BASE_PORT=21000 journal/reproductions/bounded-generic-value-is-refused.py
```

## Control run

Both receivers get the whole payment without the bound (`CONTROL=1`), and with ea95f00.

## Cause

`ValueComparison.compareWithOwnCopy` decodes with `value.getClass()`, which has no type arguments, so Jackson uses the bound.
`Payloads.encodeUnchanged` and `RunMessenger.send` know the key's type, but do not pass it on. From reading, inputs and results share it.

## Fix

If the copy has the bound of a type variable of the decoded class in a generic field, the object is compared with a copy of its own
class, as for `Object`. That needs no key, so it covers inputs and results.

## Test

`AnnotatedClassTest.boundOfATypeVariableIsNotTheTypeOfTheReader`. The script exits with 0.

## Cost

In such a class, a `List<Message>` that holds a `Payment` is not refused either.
