# The modules of the sans-I/O viewer, in dependency order. libbraidcast and portable/ consist of them.
set(VIEWER_CORE_MODULES common protocol fetch viewer)
