# An element of a generic type loses the fields of its subclass

Found by a developer, a model, at d1b54075. Promise: VALUE-1.

Status: fixed

**How it showed.** The codec wrote a `DiscountedInvoice` in a `List<Invoice>` without its discount, also at ea95f00. An
event with such a key was stored without the field and without an error. Outside a container the field was kept.

**Cause.** `ObjectMapper.writerFor` turns on static typing for the elements. The check of sent values encodes each element
by its own class, so it saw no loss.

**Fix.** `JacksonCodec` uses `writer().forType`, which writes each element by its class.

**Cost.** Such a send that is repeated across the upgrade of its client is a duplicate with `conflict`.

**Test.** `MappedClassTest.elementOfAGenericEventKeepsTheFieldsOfItsSubclass` failed without the fix.
