# join-3: retiring a retired lease source released nothing

**Found by** a tester, as join-3.

**Showed.** A retired source whose progress was stuck sent another `until_released` acquire, and was retired again. The address had two claims for good.

**Cause.** A retired source's events are taken, but `retire` released leases only on a change of state.

**Fix.** Every retirement releases what the source holds. `retired_at` moves again only if something was released.

**Cost.** None.

**Test.** `TestRetiringAgainReleasesWhatARetiredSourceHasSentSince` in `internal/leases/control`.
