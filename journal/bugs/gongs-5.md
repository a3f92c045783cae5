# gongs-5: a quiet scraper ended an outage whose probe was dead

**Found by** a tester, as gongs-5.

**Showed.** The only victim's probe died. After 120 windows with a scraper's good calls, the outage was final as recovered, 30 minutes after its last failure.

**Cause.** A [bystander](../lost-pages.md#2-a-page-follows-its-victims) was known only by its cells from the time of the failures, and a member keeps 120. One stray failure ended that status too.

**Fix.** The outage's own cells show whose calls they left out. Such a member stays a bystander until another member calls, or its own calls show an outage. No stored field is new.

**Cost.** If the victim has gone for good, its outage now lasts the idle hour, and ends as `not_seen_to_recover`.

**Test.** `TestAQuietBystanderNeverEndsAnOutageWhoseProbeIsMissing` in `internal/outage`.
