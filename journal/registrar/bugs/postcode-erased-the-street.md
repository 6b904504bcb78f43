# A corrected postcode erased the street

**Found by.** A tester of the registrar's office, a model.

**How it showed.** A file with `id` and `postcode` left the postcode as the whole address.

**Cause.** The book keeps an address as one text, and any of its columns replaced that.

**Fix.** A file of corrections with only part of an address or name is refused.

**Test.** `TestACorrectionGivesAWholeNameOrAddress`.

**What the first fix missed.** A column headed `address` may be only the street. So one line with no comma cannot replace an address of several (`TestACorrectedStreetErasesNoTown`).
It also refused a whole address in the columns `Address 1` to `Address 4`, which another tester found.
