# A partly withheld expiry allowed an address that every version denies

**Found by** an independent tester (a model).

**How it showed.** An "allow" for a /8 and a "deny" for a /16 expired together beside a withheld entry. HAProxy lost the /16 and kept the /8.

**Cause.** The keys of an expiry were taken one by one in the order of the event, so the /16 left before the deletion of the /8 was known to be withheld.

**Fix.** They go from the widest to the narrowest, as the commands for HAProxy already did.

**Cost.** One sort for each expiry while a transaction is withheld.

**Tests.** `TestWithheldExpiryKeepsTheNarrowerKeys`.
