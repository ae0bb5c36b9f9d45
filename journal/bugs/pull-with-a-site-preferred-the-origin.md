# `pull --site` without `--rack` preferred the origin

**Found by.** A model, as an independent tester, with real processes.

**How it showed.** The origin at the site's core sent the whole release, although two servers of that site held it.

**Cause.** Both the origin and the pull had no rack, so they counted as in the same one.

**Fix.** A pull without a rack has no holder in its rack.

**Cost.** None.

**Tests.** `TestServersOfTheSitePrecedeItsOriginWithoutARack`.
