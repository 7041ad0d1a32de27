# An untyped Python dictionary was stored with one key twice

Found by a developer, a model.

Status: fixed

**How it showed.** `{1: "a", "1": "b"}` became an object with two members of one name.

**Cause.** Untyped values were not parsed after their encoding.

**Fix.** They are, and a repeated key is refused. Two fields of a dataclass with one JSON name are a `TypeError`.

**Test.** The case "two keys with one name" of `clients/value-cases.json` fails on 0.4.0.

**Cost.** One parse for each untyped value.
