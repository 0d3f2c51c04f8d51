#!/bin/sh
# The postinst and the postrm. Without the reload, systemd would start a new executable with the old version's unit.
set -e
ldconfig
if [ -d /run/systemd/system ]; then
  systemctl daemon-reload
fi
