# A captured webhook can be stored again under another reference header

Found in the documentation by a model. Promise: P2, HOOK-2.

Status: a documented assumption, which `WebhookRoutesTest.unsignedReferenceHeaderAloneDecidesWhetherEqualBodiesAreDuplicates` tests

## How it shows

With `reference-header`, whoever has captured a signed request can repeat it with another value of that header.
The run gets a second event.

## Why it is open

With the formats `hex` and `base64`, no fix exists. The sender signs only the body, so the repetition has the
same bytes as a second, real event with an equal body, such as a second scan of a parcel. Deriving the reference
ID from the signature would acknowledge that event and drop it.

With `timestamped`, a repetition is possible for 5 minutes, and no fix exists either. The timestamp counts seconds,
so two real events with equal bodies in one second have equal signatures. A second reference ID from the signature
would drop one of them. A limit on the time between the two requests would drop one that the network has delayed.

`WebhookRoutesTest.distinctEventsWithEqualBodiesAreBothStored` sends the same bytes as the test below, and requires
the opposite outcome. Only a sender that signs its ID can remove the ambiguity.

`reference-pointer` is safe. `WebhookRoutesTest.capturedRequestWithAnotherReferenceHeaderIsADuplicate` is expected
to fail.
