# A field that an annotation omits makes a transfer fail

Found by an independent tester, a model, at 8bf1b795. ea95f00 does not have it.

Status: fixed

## Promise

VALUE-2 and UPGRADE-1, and docs/values.md: "A value for another run or a client is sent as the annotations of its properties declare".

## How it showed

Four values each have a field that an annotation omits: `@JsonIgnoreProperties` on the enclosing property, `@JsonIncludeProperties`
on the class, `@JsonIgnoreType` on the field's type, and `@JsonBackReference` in a child that is sent alone. As a workflow result,
each parks its run, and `MailrunClient.start` throws `IllegalArgumentException`, in 2 of 2 runs.
In one run with classes whose `equals` omits the field, so did step results and children's inputs, which ea95f00 accepts too.

```sh
MAILRUN_HOME=$PWD BASE_PORT=21000 journal/reproductions/annotated-exclusion-parks-run.py
```

## Control run

With `@JsonIgnore` on the fields (`CONTROL=1`), or with ea95f00, all four are sent, with the same JSON.

## Cause

`MappedFields.computeLayout` excludes only fields with `@JsonIgnore` or in their own class's `@JsonIgnoreProperties`.
`ValueComparison` compares the others with the copy's null.

## Fix

`ValueComparison` accepts a difference in a field that one of these annotations omits. For a recorded value, the field's object must also
equal its copy. The names in a property's `@JsonIgnoreProperties` or `@JsonIncludeProperties` apply to its value and to its elements.

Comparing only the JSON of such a property was rejected, except for a map's entries, because it would hide a change of any other field.

## Test

The first three tests of `OmittedFieldTest` failed without the fix. The script exits with 0.
