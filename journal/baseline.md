# The baseline

The first version was tuned against commit `6e4a8ee`. It is the first commit in which the `wide` profile ends with every tree correct,
within 1.5 floors and 1.2 copies. Its first run on that profile took 1.197 floors, with 1.027 copies into a rack and 1.039 into a site (measured once, on a
machine whose memory had not been touched before). [The first version's runs](first-version-runs.md) include its repeated runs.

It was untuned, and looked better than it was: [site-scheduler.md](site-scheduler.md) describes an instability that single runs on a mesh rarely showed.
