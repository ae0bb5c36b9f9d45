# The lab's libtorrent peer switched before its writes had finished

**Found by.** A model, from one failed CI run.

**How it showed.** `TestCompareReportsEveryDistributor` found wrong bytes under `current` of a libtorrent peer. The product was not involved.

**Cause.** libtorrent hashes a piece from memory, and can post `torrent_finished_alert` while a write is still queued. The peer switched at that alert.
Plain downloads on loopback did not show it in 81 runs. With 50 ms added to each write, 1 of 12 had wrong bytes at that alert, and none at the `cache_flushed_alert` after `flush_cache`.

**Fix.** The peer calls `flush_cache` at the first alert, and switches at the second. It still does not wait for durability.

**Cost.** One more turn of libtorrent's disk thread before its switch. The comparison's figures were not measured again.

**Test.** `TestLibtorrentPeerActivatesOnlyAfterItsWrites`.
