# Reloading settings

A new cap, publisher or CDN secret needed a restart, which moves all of a seeder's viewers.

**Parsing.** A reload parses the original arguments and `--config` with a new instance of the command's own parser. A separate reader for three keys
would have repeated their limits and the precedence of the command line. It runs on another thread, because a name server or a disk can block.

**The cap.** One option was to keep the initial cap and express a lower one as the fraction that a slow uplink uses. That cannot raise the cap, and
`status` would show the old one, so it was not built. The cap itself changes instead. Connected viewers keep the cap of their Welcome as an
estimate, but each Status limits their grant by the new one, and the pacer enforces it at once. On real processes, 45 viewers skipped nothing while the
largest of four seeders went from 1,000 Mbit/s to 40, below its load, and then to 2,000 (`test_reload.py`, with one and with two threads).

**Pool tags.** A seeder keeps its initial tag, because member records and viewers identify it by that. A list whose tag would name another pool is refused.

**systemd.** `ExecReload=kill -HUP` alone would reload nothing: the service reads a credential, which systemd 252 copies only at the start. The units
therefore copy that file into the service's runtime directory as root. They use `cp --remove-destination` without a later `chmod`, so the service cannot
redirect root with a symbolic link. Under systemd 252 in a container, `check_package_upgrade.py` upgrades from 0.3.0, and starts and reloads an instance of the seeder's template.
